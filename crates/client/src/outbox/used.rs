//! What the log has shown of a sender's used sequences, and so of its idempotency keys.
//!
//! Each line of the file repeats a verified receipt. So any part of the file is true, and what it lacks is read from the
//! log again. It therefore needs neither a lock nor a sync.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use epochal_protocol::{Outcome, Request, Sequence};

use super::lines;
use super::tag::{Place, Tag, is_answer};

/// What a request has in each of [`Place::ALL`].
type Tags = [Option<Tag>; 2];

#[derive(Default)]
pub struct Used {
    path: PathBuf,
    /// How many of the file's bytes have been taken in.
    loaded: u64,
    /// The start and the end of each run of sequences whose fate is known. No two runs touch.
    known: BTreeMap<u64, u64>,
    /// The sequences with each tag.
    tags: BTreeSet<(Place, Tag, u64)>,
}

impl Used {
    pub fn new(path: PathBuf) -> Self {
        Self { path, ..Self::default() }
    }

    /// Takes in what has been appended to the file, if that can be read.
    pub fn load(&mut self) -> &Self {
        let bytes = self.appended().unwrap_or_default();
        let whole = bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
        self.loaded += whole as u64;
        for (run, tags) in lines::sound(&bytes[..whole]).filter_map(parse) {
            self.learn(run, tags);
        }
        self
    }

    fn appended(&self) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(&self.path)?, Vec::new());
        file.seek(SeekFrom::Start(self.loaded))?;
        file.read_to_end(&mut bytes).map(|_| bytes)
    }

    /// Takes in a verified entry of the sender's.
    pub fn note(&mut self, request: &Request, outcome: &Outcome) {
        let own = request.id().sequence;
        if let Outcome::Fenced(found) = outcome {
            let used = found.used.iter().flat_map(|&(index, word)| {
                let bits = (0..64).filter(move |bit| word >> bit & 1 == 1);
                bits.map(move |bit| found.floor.0 + 64 * u64::from(index) + bit)
            });
            let mut start = found.floor.0;
            for end in used.filter(|used| *used < own.0).chain([own.0]) {
                self.append(start..end, Tags::default());
                start = end + 1;
            }
        }
        let tags = match outcome {
            Outcome::Repeated { .. } => Tags::default(),
            // It did nothing, so the same answer may follow under any key.
            Outcome::Refused(_) if is_answer(&request.operation()) => [Place::Nonce.tag_of(request), None],
            _ => Place::ALL.map(|place| place.tag_of(request)),
        };
        self.append(own.0..own.0 + 1, tags);
    }

    /// Takes in a used sequence whose request is known to have had no key.
    pub fn note_without_key(&mut self, sequence: Sequence) {
        self.append(sequence.0..sequence.0 + 1, Tags::default());
    }

    /// Stops asking for a sequence. No receipt backs that, so it stays out of the file.
    pub fn pass_over(&mut self, sequence: Sequence) {
        self.learn(sequence.0..sequence.0 + 1, Tags::default());
    }

    fn append(&mut self, run: Range<u64>, tags: Tags) {
        if run.is_empty() || self.start_of_run(run.end - 1).is_some_and(|start| start <= run.start) {
            return;
        }
        let [nonce, reference] =
            tags.map(|tag| tag.map_or("-".into(), |tag| format!("{:016x}", u64::from_be_bytes(tag.0))));
        let line = lines::checked(&format!("{} {} {nonce} {reference}", run.start, run.end));
        let file = File::options().append(true).create(true).mode(0o600).open(&self.path);
        let _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
        self.learn(run, tags);
    }

    fn learn(&mut self, Range { mut start, mut end }: Range<u64>, tags: Tags) {
        self.tags
            .extend(Place::ALL.into_iter().zip(tags).filter_map(|(place, tag)| Some((place, tag?, start))));
        while let Some((&from, &until)) = self.known.range(..=end).next_back()
            && until >= start
        {
            self.known.remove(&from);
            (start, end) = (start.min(from), end.max(until));
        }
        self.known.insert(start, end);
    }

    pub fn knows(&self, sequence: Sequence) -> bool {
        self.start_of_run(sequence.0).is_some()
    }

    fn start_of_run(&self, sequence: u64) -> Option<u64> {
        let (start, end) = self.known.range(..=sequence).next_back()?;
        (sequence < *end).then_some(*start)
    }

    /// The sequences with that tag, in order.
    pub fn find(&self, place: Place, tag: Tag) -> impl DoubleEndedIterator<Item = Sequence> {
        self.tags.range((place, tag, 0)..=(place, tag, u64::MAX)).map(|found| Sequence(found.2))
    }

    /// The sequences of the range whose fate is not known, from the highest down.
    pub fn unknown(&self, Range { start, mut end }: Range<u64>) -> impl Iterator<Item = Sequence> {
        std::iter::from_fn(move || {
            let highest = end.checked_sub(1)?;
            end = self.start_of_run(highest).map_or(Some(highest), |run| run.checked_sub(1))?;
            (end >= start).then_some(Sequence(end))
        })
    }
}

impl std::fmt::Debug for Used {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Used").field("known", &self.known).finish_non_exhaustive()
    }
}

fn parse(line: &str) -> Option<(Range<u64>, Tags)> {
    let mut words = line.split(' ');
    let run = words.next()?.parse().ok()?..words.next()?.parse().ok()?;
    let tag = |word| u64::from_str_radix(word, 16).ok().map(|tag| Tag(tag.to_be_bytes()));
    Some((run, [words.next()?, words.next()?].map(tag)))
}

#[test]
fn runs_join_up_in_any_order_and_only_the_rest_is_unknown() {
    let mut used = Used::default();
    for run in [7..8, 2..3, 4..5, 3..4, 2..4] {
        used.learn(run, Tags::default());
    }
    assert_eq!(Vec::from_iter(used.unknown(0..10).map(|it| it.0)), [9, 8, 6, 5, 1, 0]);
    assert_eq!(Vec::from_iter(used.unknown(3..8).map(|it| it.0)), [6, 5]);
}
