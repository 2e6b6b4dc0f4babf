//! Where the state keeps open holds, and the order in which they expire.
//!
//! Each hold has a *slot*, which is used again once the hold has resolved, so the table grows only with the
//! number of holds that are open at once. A hold's id is its slot and that slot's *generation*, which is how
//! many holds the slot has had before. An id therefore never comes to mean another hold.
//!
//! The *queue* has one ticket for each slot. The first `open` tickets are those of the open holds, as an 8-ary
//! min-heap by deadline, so adding or removing one moves at most nine. The rest are the free slots.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{ClientId, Hold, HoldId, MemberId, Refusal, Time};

use crate::layout::{Heap, Records, Table, spread};
use crate::limits::MAX_OPEN_HOLDS;
use crate::salt::Salt;
use crate::state::{Damage, State};

const SLOT_BITS: u32 = MAX_OPEN_HOLDS.ilog2();
/// A slot is one record for its [`SlotState`], followed by this many for its latest hold.
const HOLD_RECORDS: u64 = 3;
const CHILDREN: u64 = 8;

/// The table's part of the header.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HoldTable {
    /// How many holds are open.
    pub open: u64,
    /// The time of the latest block in which a hold expired.
    pub last_expiry: Time,
    slots: Table<{ 1 + HOLD_RECORDS }>,
    queue: Table<1>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct SlotState {
    /// How many of its holds have resolved. It is the generation of the open one, or else of the next.
    generation: u64,
    /// Bit `i` is set if the hold `i + 1` generations back expired.
    expiries: u64,
    /// While its hold is open, the index of its ticket in the queue.
    place: u32,
    /// The [day](Charge::day) on which its latest hold drew on an allowance, or 0.
    charged_day: u32,
    /// The member whose quota its latest hold counts against.
    member: u16,
    /// Whether its latest hold [drew on the owner's caps](Charge::owner_too) too.
    charged_owner_too: bool,
    _unused: u8,
    is_open: bool,
    /// The member of its latest hold's payee, if that hold is [counted](crate::hold_shares).
    payee: Option<u16>,
}

/// What follows a [`SlotState`]. The largest fills its records, which is why the salt is no longer.
#[derive(BorshSerialize, BorshDeserialize)]
struct Kept {
    hold: Hold,
    /// The client on whose allowance it drew.
    charged: Option<ClientId>,
    salt: [u8; 10],
}

/// The allowance on which a hold drew.
#[derive(Clone, Copy)]
pub struct Charge {
    pub client: ClientId,
    /// The business day on which the hold was placed, as [`Self::day_of`] numbers it.
    pub day: u32,
    /// Whether the account is another client's and was capped, so that the hold also drew on those caps.
    pub owner_too: bool,
}

impl Charge {
    /// The low 32 bits of a cut-off in seconds. No hold lasts long enough to meet another day with the same.
    pub fn day_of(cutoff: Time) -> u32 {
        (cutoff.0 / 1_000_000) as u32
    }
}

/// An element of the queue. That of a free slot has the id of the slot's next hold, and a deadline of 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Ticket {
    expires: Time,
    id: HoldId,
}

impl HoldTable {
    /// Whether one more hold would find a free slot.
    pub fn has_free_slot(&self) -> bool {
        self.open < self.slots.len()
    }

    /// The open hold with this id, or why there is none.
    pub fn get(&self, records: &mut impl Records, id: HoldId) -> Result<Result<Hold, Refusal>, Damage> {
        let Some(address) = self.slot(id) else { return Ok(Err(Refusal::UnknownHold)) };
        let slot: SlotState = records.gather(address, 1)?;
        Ok(match slot.generation.checked_sub(id.0 >> SLOT_BITS) {
            Some(0) if slot.is_open => Ok(records.gather(address + 1, HOLD_RECORDS)?),
            Some(0) | None => Err(Refusal::UnknownHold),
            Some(age @ 1..=64) if slot.expiries >> (age - 1) & 1 == 1 => Err(Refusal::HoldExpired),
            Some(_) => Err(Refusal::HoldResolved),
        })
    }

    /// The allowance on which a hold drew, if it did. The hold must be the latest of its slot.
    pub fn charge(&self, records: &mut impl Records, id: HoldId) -> Result<Option<Charge>, Damage> {
        let address = self.slot_in_use(id);
        let SlotState { charged_day: day, charged_owner_too: owner_too, .. } = records.gather(address, 1)?;
        let Kept { charged, .. } = records.gather(address + 1, HOLD_RECORDS)?;
        Ok(charged.map(|client| Charge { client, day, owner_too }))
    }

    /// Every open hold, in no useful order.
    pub fn all(&self, records: &mut impl Records) -> Result<Vec<Hold>, Damage> {
        let hold_at = |place| {
            let address = self.slot_in_use(self.ticket(records, place)?.id);
            records.gather(address + 1, HOLD_RECORDS)
        };
        (0..self.open).map(hold_at).collect()
    }

    /// The hold that expires first, if its time is up.
    pub fn first_due(&self, state: &mut State, now: Time) -> Result<Option<Hold>, Damage> {
        if self.open == 0 {
            return Ok(None);
        }
        let Ticket { expires, id } = self.ticket(state, 0)?;
        (expires <= now).then(|| state.gather(self.slot_in_use(id) + 1, HOLD_RECORDS)).transpose()
    }

    /// Adds the hold that `with_id` makes, on behalf of a member. `payee` is kept for [`Self::remove`] to return.
    pub fn insert(
        &mut self,
        state: &mut State,
        heap: &mut Heap,
        (member, payee): (MemberId, Option<MemberId>),
        charge: Option<Charge>,
        salt: Option<Salt>,
        with_id: impl FnOnce(HoldId) -> Hold,
    ) -> Result<HoldId, Damage> {
        let place = self.open;
        let id = if self.has_free_slot() {
            self.ticket(state, place)?.id
        } else {
            self.slots.push(heap);
            self.queue.push(heap);
            HoldId(place)
        };
        self.open += 1;
        let (hold, address) = (with_id(id), self.slot_in_use(id));
        let (charged_day, charged_owner_too) = charge.map_or((0, false), |it| (it.day, it.owner_too));
        let short = |id: MemberId| u16::try_from(id.0).expect("there are fewer members than that");
        let (member, payee, before) = (short(member), payee.map(short), state.gather(address, 1)?);
        let slot = SlotState { member, payee, is_open: true, charged_day, charged_owner_too, ..before };
        write(state, address, &slot, 1)?;
        let salt = salt.map(|salt| salt.derive(address).as_chunks().0[0]).unwrap_or_default();
        let kept = Kept { hold, charged: charge.map(|charge| charge.client), salt };
        write(state, address + 1, &kept, HOLD_RECORDS)?;
        self.sift(state, place, Ticket { expires: hold.expires, id })?;
        Ok(id)
    }

    /// Takes an open hold out of the table, and frees its slot. Returns the members that it was added with.
    pub fn remove(
        &mut self,
        state: &mut State,
        id: HoldId,
        has_expired: bool,
    ) -> Result<(MemberId, Option<MemberId>), Damage> {
        let address = self.slot_in_use(id);
        let slot: SlotState = state.gather(address, 1)?;
        assert!(slot.is_open && slot.generation == id.0 >> SLOT_BITS, "hold {id} resolves only once");

        // Ids start again after 2^40 holds in one slot, which takes years of doing nothing else.
        let next = HoldId(id.0.wrapping_add(MAX_OPEN_HOLDS));
        let expiries = slot.expiries << 1 | u64::from(has_expired);
        write(
            state,
            address,
            &SlotState { generation: next.0 >> SLOT_BITS, expiries, is_open: false, ..slot },
            1,
        )?;

        self.open -= 1;
        if u64::from(slot.place) < self.open {
            let last = self.ticket(state, self.open)?;
            self.sift(state, slot.place.into(), last)?;
        }
        self.write_ticket(state, self.open, Ticket { expires: Time(0), id: next })?;
        Ok((MemberId(slot.member.into()), slot.payee.map(|id| MemberId(id.into()))))
    }

    fn slot(&self, id: HoldId) -> Option<u64> {
        self.slots.slot(id.0 % MAX_OPEN_HOLDS)
    }

    fn slot_in_use(&self, id: HoldId) -> u64 {
        self.slot(id).expect("the id is from the queue, or has been looked up")
    }

    fn ticket(&self, records: &mut impl Records, place: u64) -> Result<Ticket, Damage> {
        records.gather(self.queue.slot(place).expect("the place is within the queue"), 1)
    }

    fn write_ticket(&self, state: &mut State, place: u64, ticket: Ticket) -> Result<(), Damage> {
        write(state, self.queue.slot(place).expect("the place is within the queue"), &ticket, 1)
    }

    /// Puts an open hold's ticket at a place, and tells its slot.
    fn seat(&self, state: &mut State, place: u64, ticket: Ticket) -> Result<(), Damage> {
        let address = self.slot_in_use(ticket.id);
        let slot = SlotState { place: place as u32, ..state.gather(address, 1)? };
        write(state, address, &slot, 1)?;
        self.write_ticket(state, place, ticket)
    }

    /// Fills a vacant place of the heap with the ticket, after moving the vacancy up or down to where the
    /// ticket belongs.
    fn sift(&self, state: &mut State, mut place: u64, ticket: Ticket) -> Result<(), Damage> {
        while place > 0
            && let above = (place - 1) / CHILDREN
            && let parent = self.ticket(state, above)?
            && ticket < parent
        {
            self.seat(state, place, parent)?;
            place = above;
        }
        loop {
            let mut least = (ticket, place);
            for child in (place * CHILDREN + 1..self.open).take(CHILDREN as usize) {
                least = least.min((self.ticket(state, child)?, child));
            }
            self.seat(state, place, least.0)?;
            if least.1 == place {
                return Ok(());
            }
            place = least.1;
        }
    }
}

fn write(state: &mut State, address: u64, value: &impl BorshSerialize, width: u64) -> Result<(), Damage> {
    (address..).zip(spread(value, width)).try_for_each(|(address, record)| state.put(address, record))
}
