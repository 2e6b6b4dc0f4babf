//! The commands that the documents show with blanks to fill in, and which of them a test has taken.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// The `sh` blocks of these are run whole, beside a localnet.
const GUIDES: [&str; 14] = [
    "api.md",
    "auditing.md",
    "banking.md",
    "first-payment.md",
    "follower.md",
    "gateway.md",
    "iso20022.md",
    "keys.md",
    "old-keys.md",
    "paying.md",
    "payroll.md",
    "recipes.md",
    "scheme.md",
    "treasury.md",
];
/// The commands of these pages are run by drills of their own.
const DRILLED: [&str; 5] = ["containers.md", "deploying.md", "disaster.md", "second-site.md", "trial.md"];
/// In these, `epochal …` is the label of a hash or a file.
const WITH_LABELS: [&str; 3] = ["client-files.md", "formats.md", "state.md"];

pub type Blanks<'a> = [(&'a str, &'a str)];

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Every document but the journal, which tells of the past.
fn documents() -> Vec<PathBuf> {
    let manual = ["docs", "docs/start", "docs/pay", "docs/operate", "docs/reference", "docs/internals"];
    let others =
        ["", "sdk/python", "sdk/java", "sdk/node", "sdk/gateway", "spec", "fuzz", "bench", "release"];
    let folders = manual.into_iter().chain(others).map(|folder| fs::read_dir(root().join(folder)).unwrap());
    let files = folders.flatten().map(|file| file.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|extension| extension == "md")).collect()
}

/// A document's blocks in that language, one after another.
pub fn blocks(document: &str, language: &str) -> String {
    let text = fs::read_to_string(root().join(document)).unwrap();
    let fence = format!("```{language}\n");
    text.split(&fence).skip(1).map(|block| block.split_once("```").unwrap().0).collect()
}

/// Fills each blank in turn.
pub fn fill(text: &str, blanks: &Blanks) -> String {
    blanks.iter().fold(text.into(), |text: String, (blank, value)| {
        assert!(text.contains(blank), "`{text}` has no {blank}");
        text.replacen(blank, value, 1)
    })
}

/// Those pieces of code that are commands, without their comments and with single spaces.
fn commands<'a>(code: impl Iterator<Item = &'a str>) -> impl Iterator<Item = String> {
    let words = code.map(|code| Vec::from_iter(code.split(" #").next().unwrap().split_whitespace()));
    words
        .filter(|words| matches!(words[..], ["epochal" | "openssl" | "curl", _, ..]))
        .map(|words| words.join(" "))
}

pub struct Manual {
    shown: BTreeSet<String>,
    taken: RefCell<Vec<String>>,
}

impl Manual {
    pub fn read() -> Self {
        let paths = documents().into_iter().filter(|path| !DRILLED.iter().any(|name| path.ends_with(name)));
        Self::of_texts(paths.map(|path| (path.clone(), fs::read_to_string(path).unwrap())))
    }

    /// The commands under one of a document's main headings.
    pub fn of_section(document: &str, heading: &str) -> Self {
        let text = fs::read_to_string(root().join(document)).unwrap();
        let section = text.split("\n## ").find(|section| section.starts_with(heading)).expect(heading);
        Self::of_texts([(document.into(), section.into())].into_iter())
    }

    fn of_texts(documents: impl Iterator<Item = (PathBuf, String)>) -> Self {
        let is_among = |path: &Path, names: &[&str]| names.iter().any(|name| path.ends_with(name));
        let (mut shown, mut taken) = (BTreeSet::new(), Vec::new());
        for (path, text) in documents.filter(|(path, _)| !is_among(path, &WITH_LABELS)) {
            for (nth, part) in text.replace("\\\n", " ").split("```").enumerate() {
                if nth % 2 == 0 {
                    shown.extend(commands(part.split('`').skip(1).step_by(2)));
                } else if part.starts_with("sh\n") && is_among(&path, &GUIDES) {
                    // The guide's own test runs these, so prose may name them by their first words.
                    taken.extend(commands(part.lines()).map(|command| command + " "));
                } else {
                    shown.extend(commands(part.lines()));
                }
            }
        }
        // The guides begin with these.
        shown.remove("epochal localnet");
        shown.remove("epochal localnet --banks 3");
        Self { shown, taken: taken.into() }
    }

    /// The shortest command that begins so, with its blanks filled.
    pub fn take(&self, beginning: &str, blanks: &Blanks) -> String {
        let begins = |shown: &&String| shown.trim_start_matches("epochal ").starts_with(beginning);
        let shown = self.shown.iter().filter(begins).min_by_key(|shown| shown.len()).expect(beginning);
        self.taken.borrow_mut().push(format!("{shown} "));
        fill(shown, blanks)
    }

    /// Prose that names a command by its first words counts as taken with the command.
    pub fn untaken(&self) -> Vec<&String> {
        let is_taken = |shown: &str| {
            let words = format!("{} ", shown.trim_end_matches(" …"));
            self.taken.borrow().iter().any(|taken| taken.starts_with(&words))
        };
        self.shown.iter().filter(|shown| !is_taken(shown)).collect()
    }
}
