//! The *roll*: the id of every caller that the client's gateways have had. It is kept in the log, so that a gateway with an empty
//! store still knows whose keys a renamed caller may be repeating.
//!
//! Its nth place is the tag of [`Mark::Caller`]. The request that uses that tag is late, and has the id where a proof has its entry.

use std::collections::BTreeSet;

use epochal_client::Client;
use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::{Operation, RequestId, Sequence, Time};
use futures_util::future::try_join_all;

use crate::error::Error;
use crate::first;
use crate::outbox::{Outbox, Ran};
use crate::past::Mark;
use crate::signed::Draft;
use crate::tag::Trailer;

/// The most places that are asked about at once.
const MAX_STRIDE: usize = 64;

/// The id at each place. One whose entry is waived or of an earlier network has none.
pub type Roll = Vec<Option<String>>;

/// Reads the places after those that are known, and gives these ids places if they have none.
pub async fn complete(
    outbox: &Outbox,
    client: &Client,
    roll: &mut Roll,
    ids: &BTreeSet<String>,
) -> Result<(), Error> {
    let tag_at = |place: usize| Mark::Caller(place as u32).tag();
    let id_at = async |place: usize, first: u64| {
        let first = RequestId { sender: outbox.sender(), sequence: Sequence(first) };
        match first::follow(client, first, tag_at(place)).await.map(|signed| signed.request.operation()) {
            Ok(Operation::ProvePayment { entry, .. }) => Ok(String::from_utf8(entry).ok()),
            Ok(_) | Err(Error::InDoubt(_)) => Ok(None),
            Err(error) => Err(error),
        }
    };
    let mut stride = 1;
    loop {
        let places = roll.len()..roll.len() + stride;
        let firsts = try_join_all(places.clone().map(|place| outbox.ask(tag_at(place)))).await?;
        let used =
            try_join_all(places.zip(firsts).map_while(|(place, first)| Some(id_at(place, first?)))).await?;
        let is_at_end = used.len() < stride;
        roll.extend(used);
        stride = (2 * stride).min(MAX_STRIDE);
        if !is_at_end {
            continue;
        }
        let missing = Vec::from_iter(ids.iter().filter(|&id| !roll.iter().flatten().any(|it| it == id)));
        let enrol = async |(id, place): (&String, usize)| {
            let proof = RangeProof { before: Vec::new(), after: Vec::new() };
            let operation = Operation::ProvePayment { index: 0, entry: id.clone().into(), proof };
            let trailer = Trailer { deadline: Time(0), tag: tag_at(place) };
            match outbox.run_errand(&Draft::plain(operation, Some(trailer))).await? {
                Ran::Before(first) => id_at(place, first).await,
                Ran::Now(_) => Ok(Some(id.clone())),
            }
        };
        if missing.is_empty() {
            return Ok(());
        }
        let placed = try_join_all(missing.into_iter().zip(roll.len()..).map(enrol)).await?;
        roll.extend(placed);
        stride = 1;
    }
}
