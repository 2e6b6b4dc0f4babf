//! A log of protocol version 2 keeps its roots, though version 3 would do otherwise with much of it.
//!
//! `version_2.bin` is the genesis of four validators that ran 02233261, and what `get_log` gave of their log, with its
//! certificates. **Never write it again with newer code.** It has, by position:
//!
//! | | |
//! |---|---|
//! | 3, 5 | Sets that pay an account 2^63 or more, one short of funds and one settled |
//! | 7 | A payment that settles after its request's deadline |
//! | 10 | An approval, in the table of queued payments |
//! | 16 | A stranger's rejection of a hold, with the wrong recipients |
//! | 19 | A payment that is sealed to the overseer's previous key |
//! | 21 | A capped member's ceiling, set again |
//! | 26, 30 | A cut of a frozen rise, and then longer unbonding |
//! | 45 | A change of key that is upheld for the second time |

use epochal_ledger::Genesis;
use epochal_protocol::{Entry, LogPage, Position, codec};

#[test]
fn a_log_of_version_2_gives_the_roots_that_its_validators_signed() {
    let (genesis, pages): (String, Vec<LogPage>) = codec::decode(include_bytes!("version_2.bin")).unwrap();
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
    assert_eq!((ours, ours.0), (signed, Position(45)));
}
