//! Reads what only an export needs: whole tables of notes, the overseer, and all the tags of idempotency keys.

use borsh::BorshDeserialize;
use epochal_protocol::notes::{BUCKET_SLOTS, Key, SLOT_RECORDS, buckets_in, gather};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{BookHead, ClientId, KeyBook, Sender, Time};

use crate::layout::Committed;
use crate::{Damage, InheritedTags, Ledger, key_books};

impl Ledger {
    /// Every member's unexpired notes in these tables whose keys `select` takes, each with its expiry and its value.
    ///
    /// # Panics
    /// If `T` is not the type of those notes' values.
    pub fn notes<K, T: BorshDeserialize>(
        &mut self,
        tables: &[usize],
        select: impl Fn(Key) -> Option<K>,
    ) -> Result<Vec<(K, Time, T)>, Damage> {
        let profiles = self.committed().registry.profiles.iter();
        let segments = Vec::from_iter(profiles.flat_map(|(_, profile)| {
            tables.iter().flat_map(|&table| profile.segments(table).iter().copied().enumerate())
        }));
        let (now, mut found) = (self.tip().ledger_head.time, Vec::new());
        for (nth, base) in segments {
            for address in (0..buckets_in(nth) * BUCKET_SLOTS).map(|slot| base + slot * SLOT_RECORDS) {
                let slot = [self.state().committed(address)?, self.state().committed(address + 1)?];
                if let Ok((expires, key)) = gather::<(Time, Key)>(&slot)
                    && now < expires
                    && let Some(selected) = select(key)
                {
                    let (_, _, value): (Time, Key, T) =
                        gather(&slot).expect("a key decides its value's type");
                    found.push((selected, expires, value));
                }
            }
        }
        Ok(found)
    }

    /// The tags for a new network to take over, if any key has been used. It gives `each` the content of
    /// [their file](InheritedTags::FILE_NAME), a slot at a time.
    pub fn tags<E: From<Damage>>(
        &mut self,
        each: impl FnMut(&Record) -> Result<(), E>,
    ) -> Result<Option<InheritedTags>, E> {
        let root = self.committed().registry.header.tags;
        // The tree has the count of key books, so there are none without it.
        if root == 0 {
            return Ok(None);
        }
        let mut tags = InheritedTags::read(&mut Committed(self.state()), root, each)?;
        for client in (0..self.committed().registry.header.clients.len() as u32).map(ClientId) {
            if let Some(book) = self.place_of_book(client)? {
                tags.books.insert(client, key_books::head(&mut Committed(self.state()), book)?.chain);
            }
        }
        Ok(Some(tags))
    }

    /// The head of a client's key book, if it has one, and the records that its ring still has.
    pub fn key_book(&mut self, client: ClientId) -> Result<Option<(BookHead, Vec<Record>)>, Damage> {
        let Some(book) = self.place_of_book(client)? else { return Ok(None) };
        let head = key_books::head(&mut Committed(self.state()), book)?;
        let ring =
            (head.oldest_kept()..head.chain.count).map(|number| self.state().committed(book.record(number)));
        Ok(Some((head, ring.collect::<Result<_, _>>()?)))
    }

    fn place_of_book(&mut self, client: ClientId) -> Result<Option<KeyBook>, Damage> {
        let registry = self.committed().registry.clone();
        key_books::of(&registry, &mut Committed(self.state()), Sender::Client(client))
    }

    /// The overseer, if the governors have named one.
    pub fn overseer(&self) -> Option<&epochal_protocol::Overseer> {
        self.committed().registry.profiles.overseer()
    }

    /// The members that other banks cannot pay, because they were removed or evicted, in order.
    pub fn removed(&self) -> &[epochal_protocol::MemberId] {
        self.committed().registry.removed()
    }

    /// The scheme's rules and participants.
    pub fn scheme(&self) -> &epochal_protocol::Scheme {
        &self.committed().registry.scheme
    }
}
