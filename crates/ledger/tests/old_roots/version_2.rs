//! A log of protocol version 2 keeps its roots, though version 3 would do otherwise with much of it.
//!
//! `version_2.bin` is the genesis of four validators that ran 02233261, and what `get_log` gave of their log, with its
//! certificates. **Never write it again with newer code.** It has, by position:
//!
//! | | |
//! |---|---|
//! | 3, 5 | Sets that pay an account 2^63 or more, one short of funds and one settled |
//! | 7 | A payment that settles after its request's deadline |
//! | 10 | An approval, in the table of queued payments |
//! | 16 | A stranger's rejection of a hold, with the wrong recipients |
//! | 19 | A payment that is sealed to the overseer's previous key |
//! | 21 | A capped member's ceiling, set again |
//! | 26, 30 | A cut of a frozen rise, and then longer unbonding |
//! | 45 | A change of key that is upheld for the second time |

use epochal_protocol::Position;

use crate::signed_log::replay;

#[test]
fn a_log_of_version_2_gives_the_roots_that_its_validators_signed() {
    assert_eq!(replay(include_bytes!("version_2.bin")), Position(45));
}
