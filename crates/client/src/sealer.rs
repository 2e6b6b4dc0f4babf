//! Seals many texts to the same readers after one key agreement with each, in a [series](crate::sealing::series).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochal_protocol::limits::MAX_DETAILS_BYTES;
use epochal_protocol::{
    Details, EncryptionKey, Hash, MemberDirectory, MemberId, NetworkId, Operation, Recipient, Sealed, Sender,
    TextDigest,
};
use parking_lot::RwLock;

use crate::sealing::cipher::random;
use crate::sealing::series::{PREFIX_BYTES, SeriesKey, reference_of};
use crate::sealing::{SealError, binding, markup, readers, seal, wrap};

/// For how long a series is used. Whoever reads the sealer's memory can open what it has sealed since the series began.
const LIFE: Duration = Duration::from_secs(1);

struct Series {
    began: Instant,
    /// A forked child begins its own.
    process: u32,
    key: SeriesKey,
    commitment: Hash,
    recipients: Vec<Recipient>,
}

impl Series {
    fn is_current(&self) -> bool {
        self.began.elapsed() < LIFE && self.process == std::process::id()
    }
}

/// Does what [`seal`] does for one sender, at a tenth of the cost and with ISO 20022 at a third of its length.
///
/// Releases before protocol version 4 cannot open its seals, so use it only on a network that has reached that.
/// An [`Outbox`](crate::Outbox) cannot tell whether two of them hold the same text, so give that only the seals of [`seal`].
pub struct Sealer {
    network: NetworkId,
    sender: Sender,
    /// By their readers. A series serves just one set, so no reader's key opens what was not sealed to it.
    series: RwLock<BTreeMap<BTreeSet<EncryptionKey>, Arc<Series>>>,
}

impl Sealer {
    /// The first protocol version whose programs all open its seals.
    pub const FROM_VERSION: u32 = 4;

    /// One for this sender's requests. Keep [`Self::erase_old_keys`] running beside it.
    pub fn new(network: NetworkId, sender: Sender) -> Self {
        Self { network, sender, series: RwLock::default() }
    }

    /// Erases the key of each series soon after its second is over, even if nothing more is sealed. It never returns.
    pub async fn erase_old_keys(&self) {
        loop {
            tokio::time::sleep(LIFE / 4).await;
            self.series.write().retain(|_, series| series.is_current());
        }
    }

    /// The same as [`seal`], to which it leaves a text that is binary, or too long to have a series' prefix.
    pub fn seal(
        &self,
        operation: Operation,
        reason: Option<String>,
        text: &[u8],
        directory: &MemberDirectory,
        banks: [MemberId; 2],
    ) -> Result<Operation, SealError> {
        let fits = |packed: &Vec<u8>| text.len().max(PREFIX_BYTES + packed.len()) <= MAX_DETAILS_BYTES;
        let Some(packed) = markup::pack(text, reference_of(&operation)).filter(fits) else {
            return seal(self.network, self.sender, operation, reason, text, directory, banks);
        };
        let series = self.series_for(readers(directory, banks)?)?;
        let aad = binding(self.network, self.sender, reason.as_deref(), &operation);
        let sealed = Sealed {
            recipients: series.recipients.clone(),
            commitment: series.commitment,
            ciphertext: series.key.encrypt(&packed, &aad),
            text_digest: TextDigest::default(),
        };
        Ok(operation.with(Details { reason, sealed: Some(sealed) }))
    }

    fn series_for(&self, readers: BTreeSet<EncryptionKey>) -> Result<Arc<Series>, SealError> {
        if let Some(series) = self.series.read().get(&readers).filter(|it| it.is_current()) {
            return Ok(series.clone());
        }
        let (key, aad) = (SeriesKey(random()), SeriesKey::binding(self.network, self.sender));
        let recipients = readers.iter().map(|&to| wrap(&key.0, to, &aad)).collect::<Result<_, _>>()?;
        let series = Arc::new(Series {
            began: Instant::now(),
            process: std::process::id(),
            commitment: key.commitment(),
            key,
            recipients,
        });
        self.series.write().insert(readers, series.clone());
        Ok(series)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sealing::series::SALT_BYTES;
    use crate::sealing::tests::{NETWORK, OVERSEER, SENDER, directory, key, reject, signed};

    fn details(sealer: &Sealer, text: &[u8], payee: u32) -> Details {
        let operation = sealer.seal(reject(1), None, text, &directory(), [0, payee].map(MemberId)).unwrap();
        *signed(SENDER, &operation).details().unwrap()
    }

    fn series_of(details: &Details) -> Hash {
        details.sealed.as_ref().unwrap().commitment
    }

    #[test]
    fn each_seal_of_a_series_opens_by_itself_and_only_for_its_own_readers() {
        let sealer = Sealer::new(NETWORK, SENDER);
        for text in [&b""[..], b"<Nm>A</Nm>", b"\xff\0", &[b'x'; MAX_DETAILS_BYTES]] {
            let [first, second] = [1, 2].map(|payee| details(&sealer, text, payee));
            for (details, stranger) in [(first, 2), (second, 1)] {
                let open = |reader| key(reader).open_details(NETWORK, SENDER, &reject(1), &details);
                assert!([0, 3 - stranger, OVERSEER].iter().all(|&reader| open(reader).unwrap() == text));
                assert_eq!(open(stranger), Err(SealError::NotARecipient));
            }
        }
        let too_long = sealer.seal(reject(1), None, &b"<Nm>".repeat(1025), &directory(), [MemberId(0); 2]);
        assert_eq!(too_long, Err(SealError::TooLong(4100)));
    }

    #[test]
    fn a_reader_that_knows_the_series_refuses_all_that_a_new_one_does() {
        let (honest, reader) = (details(&Sealer::new(NETWORK, SENDER), b"closed", 1), key(1));
        assert_eq!(reader.open_details(NETWORK, SENDER, &reject(1), &honest).unwrap(), b"closed");
        let changed = |change: fn(&mut Sealed)| {
            let mut details = honest.clone();
            change(details.sealed.as_mut().unwrap());
            (NETWORK, SENDER, reject(1), details)
        };
        for (network, sender, operation, details) in [
            (NETWORK, SENDER, reject(2), honest.clone()),
            (NetworkId::ZERO, SENDER, reject(1), honest.clone()),
            (NETWORK, Sender::Client(epochal_protocol::ClientId(6)), reject(1), honest.clone()),
            (NETWORK, SENDER, reject(1), Details { reason: Some("AC04".into()), ..honest.clone() }),
            changed(|it| it.commitment = Hash::ZERO),
            changed(|it| it.recipients.iter_mut().for_each(|each| each.wrapped.0[0] ^= 1)),
            changed(|it| it.ciphertext[0] ^= 1),
            changed(|it| it.ciphertext[SALT_BYTES] ^= 1),
            changed(|it| it.ciphertext[PREFIX_BYTES] ^= 1),
            changed(|it| it.ciphertext.truncate(16)),
        ] {
            for reader in [&reader, &key(1)] {
                assert_eq!(
                    reader.open_details(network, sender, &operation, &details),
                    Err(SealError::Forged)
                );
            }
        }
    }

    #[tokio::test]
    async fn a_series_gives_each_text_its_own_key_and_is_erased_when_idle() {
        let sealer = Sealer::new(NETWORK, SENDER);
        let seals = Vec::from_iter((0..20).map(|_| details(&sealer, b"same", 1)));
        assert!(seals.windows(2).any(|pair| series_of(&pair[0]) == series_of(&pair[1])));
        let keys = seals.iter().map(|it| &it.sealed.as_ref().unwrap().ciphertext[SALT_BYTES..PREFIX_BYTES]);
        assert_eq!(BTreeSet::from_iter(keys).len(), seals.len());
        assert_ne!(series_of(&details(&sealer, b"same", 2)), series_of(&details(&sealer, b"same", 1)));
        tokio::time::sleep(LIFE).await;
        _ = tokio::time::timeout(LIFE / 2, sealer.erase_old_keys()).await;
        assert!(sealer.series.read().is_empty());
    }
}
