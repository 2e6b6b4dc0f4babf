//! Promise 4: no read is older than a position that its client had seen when it asked.

use std::collections::BTreeMap;

use epochal_protocol::{ClientId, Position};

use crate::History;
use crate::violation::{Findings, found};

pub(crate) fn check(history: &History, findings: &mut Findings) {
    let receipts = history.transfers.iter().filter_map(|offer| Some((offer.client, offer.receipt()?)));
    let resent = history.resends.iter().map(|resend| (resend.client, &resend.receipt));
    let sights =
        (receipts.chain(resent).map(|(client, receipt)| (client, receipt.done_us, receipt.position)))
            .chain(history.reads.iter().map(|read| (read.client, read.done_us, read.reading.position)));

    // For each client, the highest position seen by each moment.
    let mut marks: BTreeMap<ClientId, Vec<(i64, Position)>> = BTreeMap::new();
    sights.for_each(|(client, at_us, position)| marks.entry(client).or_default().push((at_us, position)));
    for marks in marks.values_mut() {
        marks.sort_unstable();
        marks.dedup_by(|later, kept| later.1 <= kept.1);
    }

    for read in &history.reads {
        let (client, position) = (read.client, read.reading.position);
        let marks = &marks[&client];
        let before = &marks[..marks.partition_point(|&(at_us, _)| at_us < read.sent_us)];
        if let Some((_, seen)) = before.last().filter(|(_, seen)| position < *seen) {
            found!(
                findings,
                StaleRead,
                "client {client} had seen position {seen}, and then read at {position}"
            );
        }
    }
}
