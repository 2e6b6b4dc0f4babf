//! The *roll*: the id of every caller that the client's gateways have had. It is kept in the log, so that a gateway with an empty
//! store still knows whose keys a renamed caller may be repeating.
//!
//! Its nth place is the tag of [`Mark::Caller`]. The request that uses that tag is late, and has the id where a proof has its entry.
//!
//! An export or a waiver loses that entry, and keeps only tags. So each id is also *spelled* in tags, one for each bit that is set.

use std::collections::BTreeSet;

use epochal_client::Client;
use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::{Operation, RequestId, Sequence, Time};
use futures_util::future::{join, try_join_all};

use crate::error::Error;
use crate::first;
use crate::outbox::{Outbox, Ran};
use crate::past::{Mark, Marks};
use crate::signed::Draft;
use crate::tag::Trailer;

/// The most places that are asked about at once.
const MAX_STRIDE: usize = 64;
/// So many bytes of a spelled id are asked about at once.
const BYTES_AT_ONCE: u16 = 16;

/// The id at each place. One that was not spelled has none if its entry is waived or of an earlier network.
pub type Roll = Vec<Option<String>>;

/// Reads the places after those that are known, and gives these ids places if they have none. It adds to the marks that are `made`.
pub async fn complete(
    outbox: &Outbox,
    client: &Client,
    roll: &mut Roll,
    ids: &BTreeSet<String>,
    made: &mut Marks,
) -> Result<(), Error> {
    let tag_at = |place: usize| Mark::Caller(place as u32).tag();
    let id_at = async |place: usize, first: u64| {
        let first = RequestId { sender: outbox.sender(), sequence: Sequence(first) };
        match first::follow(client, first, tag_at(place)).await.map(|signed| signed.request.operation()) {
            Ok(Operation::ProvePayment { entry, .. }) => Ok(String::from_utf8(entry).ok()),
            Ok(_) => Ok(None),
            Err(Error::InDoubt(_)) => read_spelled(outbox, place as u32).await,
            Err(error) => Err(error),
        }
    };
    let mut stride = 1;
    loop {
        let places = roll.len()..roll.len() + stride;
        let asking = try_join_all(places.clone().map(|place| outbox.ask(tag_at(place))));
        // The two share a round of consensus.
        let firsts = join(asking, spell(outbox, roll, made)).await.0?;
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
            spell(outbox, roll, made).await;
            return Ok(());
        }
        let placed = try_join_all(missing.into_iter().zip(roll.len()..).map(enrol)).await?;
        roll.extend(placed);
        stride = 1;
    }
}

/// Spells each id whose last mark is not among those that are `made`.
///
/// That takes new tags. A bank that has used up its quota must still get answers for its old keys, so a failure stops nothing.
async fn spell(outbox: &Outbox, roll: &Roll, made: &mut Marks) {
    let spell = async |(place, id): (u32, String)| {
        let is_set = |&bit: &u16| id.as_bytes()[usize::from(bit / 8)] >> (bit % 8) & 1 == 1;
        let named = Mark::Named(place, id.clone());
        let bits = (0..8 * id.len() as u16).filter(is_set).map(|bit| Mark::Bit(place, bit));
        let marks = Vec::from_iter(bits.chain([named.clone()]));
        try_join_all(marks.iter().map(|mark| outbox.make(mark))).await.map(|_| named)
    };
    let mut ids = Vec::from_iter((0..).zip(roll).filter_map(|(place, id)| Some((place, id.clone()?))));
    ids.retain(|(place, id)| !made.contains(&Mark::Named(*place, id.clone())));
    match try_join_all(ids.into_iter().map(spell)).await {
        Ok(named) => made.extend(named),
        Err(error) => tracing::warn!(
            "an export would lose the ids of some callers, until the gateway is started again: {}",
            error.into_reason()
        ),
    }
}

/// The id that is spelled at a place. It ends before its first zero byte, and its own mark shows that no bit is missing.
async fn read_spelled(outbox: &Outbox, place: u32) -> Result<Option<String>, Error> {
    let mut id = Vec::new();
    while !id.contains(&0) {
        let first = 8 * id.len() as u16;
        let bits = (first..first + 8 * BYTES_AT_ONCE).map(|bit| outbox.ask(Mark::Bit(place, bit).tag()));
        let byte =
            |bits: &[Option<u64>]| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(bit.is_some()));
        id.extend(try_join_all(bits).await?.chunks(8).map(byte));
    }
    id.retain(|&byte| byte != 0);
    let Ok(id) = String::from_utf8(id) else { return Ok(None) };
    Ok(outbox.ask(Mark::Named(place, id.clone()).tag()).await?.map(|_| id))
}
