//! Puts each client's requests side by side. Neighbours share their key's part in a batch of signatures, a record in the ledger,
//! and a proof in their receipts.

use epochal_protocol::{Request, Sender};

/// Moves each client's requests up behind its first, so no client is favoured by its number.
pub(super) fn grouped<'a>(requests: &[&'a Request]) -> Vec<&'a Request> {
    let mut places =
        Vec::from_iter(requests.iter().zip(0_u32..).map(|(request, place)| match request.id().sender {
            Sender::Client(client) => (Some(client), place),
            _ => (None, place),
        }));
    places.sort();
    let mut groups = Vec::from_iter(places.chunk_by(|a, b| a.0.is_some() && a.0 == b.0));
    groups.sort_unstable_by_key(|group| group[0].1);
    groups.into_iter().flatten().map(|&(_, place)| requests[place as usize]).collect()
}

#[cfg(test)]
mod tests {
    use epochal_protocol::Operation;

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::testing::Fixture;

    #[test]
    fn clients_keep_the_order_of_their_first_requests_and_no_other_request_moves_up() {
        let (fixture, late, early) = (Fixture::new(), transfers(1, 0..2, 1), transfers(7, 0..2, 1));
        let close = fixture.node_request(1, &Operation::Close { epoch: fixture.cx.epoch() });
        let arrived = [&early[1], &close, &late[0], &early[0], &close, &late[1]];
        let expected = [&early[1], &early[0], &close, &late[0], &late[1], &close];
        assert_eq!(grouped(&arrived), expected);
    }
}
