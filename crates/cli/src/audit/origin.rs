//! Makes sure that a log is of the network from which the audit starts. Another network's fails every check, though it is sound.

use anyhow::{Result, ensure};
use epochal_protocol::{Checkpoint, CommitProof};

use super::transcript::Item;

pub const OTHER_NETWORK: &str = "nothing was audited, since the log is not of the network that these files found; check them, and \
                                 give --accounts-csv if the network was founded with one";

/// A log is another network's if it begins with this many requests that are not signed for this one.
const MAX_STRANGE_REQUESTS: u32 = 256;

/// Passes the items that `read` finds on to `take`, but holds them back until one shows whose log it is. That is as a rule its
/// first entry. It reads once, since the log may come through a pipe.
pub fn read_own(
    start: &Checkpoint,
    read: impl FnOnce(&mut dyn FnMut(Item) -> Result<()>) -> Result<()>,
    take: &mut dyn FnMut(Item) -> Result<()>,
) -> Result<()> {
    let committee = start.next_committee()?;
    let (mut held, mut is_ours, mut strange) = (Vec::new(), None, 0);
    let outcome = read(&mut |item| {
        if is_ours == Some(true) {
            return take(item);
        }
        is_ours = match &item {
            Item::Entry(entry) => match entry.request() {
                Some((request, _)) if request.is_signed(committee.network()) => Some(true),
                Some(_) => {
                    strange += 1;
                    (strange == MAX_STRANGE_REQUESTS).then_some(false)
                }
                None => None,
            },
            Item::WaivedCheckpoint => None,
            Item::Checkpoint(certified) => Some(certified.checkpoint.network == committee.network()),
            Item::CommitProof(CommitProof::Checkpoint(head)) => Some(**head == start.ledger_head),
            Item::CommitProof(CommitProof::Commit(qc)) => Some(
                qc.vote_data.commits.is_some_and(|commit| commit.ledger_head == start.ledger_head)
                    || qc.as_ref().clone().verify(&committee).is_ok(),
            ),
        };
        held.push(item);
        let Some(is_ours) = is_ours else { return Ok(()) };
        let first = std::mem::take(&mut held);
        ensure!(is_ours, OTHER_NETWORK);
        first.into_iter().try_for_each(&mut *take)
    });
    outcome?;
    held.into_iter().try_for_each(take)
}
