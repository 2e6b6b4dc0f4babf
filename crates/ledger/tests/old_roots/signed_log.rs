//! Replays a log that a real network made: its genesis, and then what `get_log` gave.

use epochal_ledger::Genesis;
use epochal_protocol::{Entry, LogPage, Position, codec};

/// Checks that it comes to the roots that its validators signed, and returns its last position.
pub fn replay(recorded: &[u8]) -> Position {
    let (genesis, pages): (String, Vec<LogPage>) = codec::decode(recorded).unwrap();
    let mut ledger = serde_json::from_str::<Genesis>(&genesis).unwrap().in_memory().unwrap().1;
    let log = Vec::from_iter(pages.iter().flat_map(|page| page.proved.entries.clone()));
    for block in log.chunk_by(|a, b| a.time == b.time) {
        let requests =
            Vec::from_iter(block.iter().filter_map(Entry::request).map(|(request, _)| request.clone()));
        assert_eq!(ledger.execute(block[0].epoch, block[0].time, &requests).unwrap().entries, block);
        ledger.commit().unwrap();
    }
    let [ours, signed] =
        [ledger.tip().ledger_head, *pages.last().unwrap().commit_proof.ledger_head().unwrap()]
            .map(|head| (head.position, head.log_root, head.state_root, head.effects_hash));
    assert_eq!(ours, signed);
    ours.0
}
