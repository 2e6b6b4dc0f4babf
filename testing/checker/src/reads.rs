//! Promise 4: no read is older than a position that its client had seen when it asked.

use std::collections::BTreeMap;

use epochal_protocol::{ClientId, Position};

use crate::violation::{Findings, found};
use crate::{History, Offers};

/// One read, and the highest position that its client saw between asking for the read before and asking for this one.
struct Asked {
    sent_us: i64,
    position: Position,
    seen: Position,
}

pub(crate) fn check(history: &History<impl Offers>, findings: &mut Findings) {
    let mut reads: BTreeMap<ClientId, Vec<Asked>> = BTreeMap::new();
    for read in &history.reads {
        let asked = Asked { sent_us: read.sent_us, position: read.reading.position, seen: Position(0) };
        reads.entry(read.client).or_default().push(asked);
    }
    reads.values_mut().for_each(|own| own.sort_unstable_by_key(|asked| asked.sent_us));

    let mut see = |client, at_us, position: Position| {
        let own = reads.get_mut(&client).map_or(&mut [][..], Vec::as_mut_slice);
        if let Some(next) = own.get_mut(own.partition_point(|asked| asked.sent_us <= at_us)) {
            next.seen = next.seen.max(position);
        }
    };
    for offer in history.transfers.each() {
        offer.receipt().into_iter().for_each(|receipt| see(offer.client, receipt.done_us, receipt.position));
    }
    history.resends.iter().for_each(|again| see(again.client, again.receipt.done_us, again.receipt.position));
    history.reads.iter().for_each(|read| see(read.client, read.done_us, read.reading.position));

    for (client, own) in reads {
        let mut seen = Position(0);
        for Asked { position, seen: lately, .. } in own {
            seen = seen.max(lately);
            if position < seen {
                found!(
                    findings,
                    StaleRead,
                    "client {client} had seen position {seen}, and then read at {position}"
                );
            }
        }
    }
}
