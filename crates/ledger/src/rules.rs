//! The network's rules, and how far the governors may change them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{BusinessDays, Currency, CutoffChange, Quota, Refusal, RuleChange, Stake};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_UNBONDING_SECONDS;

const DAY: u64 = 24 * 60 * 60;

/// The network's rules. Genesis sets them all, and the governors can change those of a [`RuleChange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// The time from a close to the opening of the next roll call. A rekeying close does not restart it.
    pub epoch_seconds: u64,
    /// How long a light client may rely on a checkpoint. It must be longer than an epoch.
    pub trusting_seconds: u64,
    /// How long stake can still be forfeited after its seat ends. It must be longer than the trusting period,
    /// so that any committee which a light client still trusts has something to lose.
    pub unbonding_seconds: u64,
    /// The currency in which stake is deposited.
    pub stake_currency: Currency,
    /// The smallest stake with which a member may sit.
    pub min_stake: Stake,
    /// How many roll calls in a row a member must miss before the governors can remove it. A leave waits for
    /// absent members for as many closes, which gives the governors the time to remove them.
    pub absences_to_remove: u32,
    /// The quota of each member that no motion has given one of its own.
    pub quota: Quota,
    /// The length of a business day. Only a test network has a reason to change it.
    pub day_seconds: u64,
    /// When each business day ends, in seconds after midnight UTC, until the cut-off is changed. It must be less than `day_seconds`.
    pub cutoff_seconds: u64,
    /// How long a member's operator key or recovery key must wait to replace the other.
    pub recovery_seconds: u64,
    /// The least time from one rekeying close, or from genesis, until a validator may ask for the next.
    pub rekey_seconds: u64,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            epoch_seconds: DAY,
            trusting_seconds: 14 * DAY,
            unbonding_seconds: 21 * DAY,
            stake_currency: Currency::new(*b"EUR\0").expect("three capitals"),
            min_stake: Stake(1),
            absences_to_remove: 3,
            quota: Quota::default(),
            day_seconds: DAY,
            cutoff_seconds: 0,
            recovery_seconds: 7 * DAY,
            rekey_seconds: 60 * 60,
        }
    }
}

impl Rules {
    /// The rules after a change by the governors.
    ///
    /// Neither period may shrink. A shorter unbonding period would free stake that some light client still relies
    /// on, and a shorter trusting period could expire every node's and client's trust at once. So could an epoch
    /// that nearly fills the trusting period, which is why it may take only half.
    pub(crate) fn changed(self, change: RuleChange) -> Result<Self, Refusal> {
        let new = Self {
            epoch_seconds: change.epoch_seconds.unwrap_or(self.epoch_seconds),
            trusting_seconds: change.trusting_seconds.unwrap_or(self.trusting_seconds),
            unbonding_seconds: change.unbonding_seconds.unwrap_or(self.unbonding_seconds),
            min_stake: change.min_stake.unwrap_or(self.min_stake),
            quota: change.quota.unwrap_or(self.quota),
            ..self
        };
        // Genesis may have gone beyond these two bounds, and then the governors can only stay or come back.
        let longest_epoch = (new.trusting_seconds / 2).max(self.epoch_seconds);
        let longest_unbonding = MAX_UNBONDING_SECONDS.max(self.unbonding_seconds);
        let is_valid = (1..=longest_epoch).contains(&new.epoch_seconds)
            && (self.trusting_seconds..new.unbonding_seconds).contains(&new.trusting_seconds)
            && (self.unbonding_seconds..=longest_unbonding).contains(&new.unbonding_seconds)
            && new.min_stake > Stake(0);
        if is_valid { Ok(new) } else { Err(Refusal::InvalidRules) }
    }

    /// [`Self::epoch_seconds`] as a duration.
    pub fn epoch(&self) -> Duration {
        Duration::from_secs(self.epoch_seconds)
    }

    /// When the business days end, after these changes of the cut-off.
    pub fn business_days(&self, changes: Vec<CutoffChange>) -> BusinessDays {
        BusinessDays { day_seconds: self.day_seconds, cutoff_seconds: self.cutoff_seconds, changes }
    }

    /// [`Self::recovery_seconds`] as a duration.
    pub fn recovery(&self) -> Duration {
        Duration::from_secs(self.recovery_seconds)
    }

    /// [`Self::unbonding_seconds`] as a duration.
    pub fn unbonding(&self) -> Duration {
        Duration::from_secs(self.unbonding_seconds)
    }
}
