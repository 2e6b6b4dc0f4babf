//! Remembers the nodes that a thread has lately hashed while it verified proofs.
//!
//! Proofs under one root share their upper nodes, even if they come to different clients on different connections. A
//! remembered hash is given only for the very same input, so the result is always that of [`Domain::join`].

use std::cell::RefCell;

use crate::{Domain, Hash};

/// They take 64 KiB, so that they stay in the processor's cache.
const SLOTS: usize = 512;

/// The domain's key, the two children, and their parent. No domain's key is zeros, so an unused slot matches nothing.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Slot([[u8; 32]; 3], [u8; 32]);

thread_local! {
    static RECENT: RefCell<Vec<Slot>> = RefCell::new(vec![Slot::default(); SLOTS]);
}

/// As [`Domain::join`].
pub(crate) fn join(domain: &Domain, left: &Hash, right: &Hash) -> Hash {
    let input = [*domain.key(), left.0, right.0];
    let place = usize::from(u16::from_le_bytes([left.0[0] ^ right.0[1], left.0[2] ^ right.0[3]])) % SLOTS;
    RECENT.with_borrow_mut(|slots| {
        let Slot([key, first, second], _) = &slots[place];
        if (key, first, second) != (domain.key(), &left.0, &right.0) {
            slots[place] = Slot(input, domain.join(left, right).0);
        }
        Hash(slots[place].1)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_that_share_a_slot_each_get_their_own_hash() {
        let mut other = Hash::ZERO;
        other.0[31] = 1;
        let plain = (Domain::LOG_NODE, Hash::ZERO, Hash::ZERO);
        let changed =
            [(Domain::STATE_NODE, plain.1, plain.2), (plain.0, other, plain.2), (plain.0, plain.1, other)];
        for (domain, left, right) in changed.into_iter().flat_map(|changed| [plain, changed, changed]) {
            assert_eq!(join(&domain, &left, &right), domain.join(&left, &right));
        }
    }
}
