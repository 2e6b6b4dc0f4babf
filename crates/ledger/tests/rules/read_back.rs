//! What a client reads from proved records is what the ledger wrote.

use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::notes::{self, HeaderPrefix, Key, ProfilePrefix};
use epochal_protocol::state_tree::{FIRST_ACCOUNT, Record};
use epochal_protocol::*;

use crate::fixture::*;
use crate::spending::{CLERK, bank};

fn prove(net: &mut Net, addresses: Range<u64>) -> (Records, RecordRange, Hash) {
    let head = net.ledger.tip().ledger_head;
    let range = RecordRange::new(addresses.start, addresses.count() as u32).unwrap();
    (
        net.ledger.prove_records(range, CommitProof::Checkpoint(Arc::new(head))).unwrap(),
        range,
        head.state_root,
    )
}

fn read(net: &mut Net, addresses: Range<u64>) -> Vec<Record> {
    let (proof, range, root) = prove(net, addresses);
    proof.verify(range, &root).unwrap().to_vec()
}

/// Member 0's allowances, each as its client and its cap for one payment.
fn allowances(net: &mut Net) -> Vec<(u32, u64)> {
    let header: HeaderPrefix = notes::gather(&read(net, 0..DIRECTORY_RECORD)).unwrap();
    assert_eq!(header.cutoff, header.business_days(Vec::new()).day_of(net.now).period.end);
    let profile: ProfilePrefix = notes::gather(&read(net, header.profile_of(MemberId(0)).unwrap())).unwrap();
    let addresses =
        notes::LIMITS_TABLES.into_iter().flat_map(|table| profile.segments(table)).flatten().step_by(128);
    let table = Vec::from_iter(addresses.flat_map(|from| read(net, from..from + 128)));
    let select = |key, _| if let Key::Allowance(_, client) = key { Some(client.0) } else { None };
    let found = notes::find::<_, notes::Allowance>(&table, net.now, select).unwrap();
    let mut found =
        Vec::from_iter(found.into_iter().map(|(client, it)| (client, it.caps.unwrap().per_payment)));
    found.sort_unstable();
    found
}

#[test]
fn a_reader_finds_every_note_of_a_grown_table_whatever_else_the_header_holds() {
    let mut net = bank();
    let granted = Vec::from_iter((CLERK..CLERK + 70).map(|id| (id, u64::from(id) * 3)));
    for &(id, cap) in &granted {
        net.send(operator(0), Operation::RegisterClient { key: key(id).public() });
        net.does(client(0), allow(0, id, cap, 1000));
    }
    assert_eq!(allowances(&mut net), granted);
    net.hand_over_without(&[]);
    net.send(client(0), Operation::Hold { transfer: transfer(0, 1, 1), counter: None, seconds: 60 });
    for motion in [
        Motion::AddArchive { location: "s3://public/history".into() },
        Motion::WaiveHistory { first: Position(1), last: Position(2) },
        Motion::SetRules(RuleChange { epoch_seconds: Some(500), ..RuleChange::default() }),
    ] {
        assert_eq!(net.enact(motion), Outcome::Done);
    }
    net.open_roll_call();
    assert_eq!(allowances(&mut net), granted);
}

#[test]
fn a_range_of_records_verifies_at_any_alignment_and_not_if_it_is_changed_cut_or_moved() {
    let mut net = bank();
    let all = read(&mut net, 0..1024);
    for (from, count) in [(0, 1), (15, 2), (16, 16), (17, 100), (48, 976), (127, 1)] {
        let (proof, range, root) = prove(&mut net, from..from + count);
        assert_eq!(proof.verify(range, &root).unwrap(), &all[from as usize..][..count as usize]);
        for nth in [0, proof.records.len() - 1] {
            let mut changed = proof.clone();
            changed.records[nth][0] ^= 1;
            assert!(changed.verify(range, &root).is_err());
        }
        let cut = Records { records: proof.records[16..].to_vec(), ..proof.clone() };
        assert!(cut.verify(range, &root).is_err());
        assert!(proof.verify(RecordRange::new(from + 1024, count as u32).unwrap(), &root).is_err());
    }
}

#[test]
fn no_range_of_records_reaches_an_account() {
    assert!(RecordRange::new(FIRST_ACCOUNT - 1, 1).is_some());
    for (from, count) in [(FIRST_ACCOUNT - 1, 2), (FIRST_ACCOUNT, 1), (u64::MAX, 2), (0, 0), (0, 1025)] {
        assert_eq!(RecordRange::new(from, count), None);
    }
}
