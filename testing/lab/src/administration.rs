//! The part of `--two-phase` that moves no money: a member whose two keys fight over it, and governors who change the
//! rules. The checker judges all of it from the log.

use anyhow::Result;
use epochal_protocol::{KeyRole, MemberId, Motion, Operation, Outcome, RuleChange, Sender};

use crate::clock::{Clock, SECOND};
use crate::governance::{Governance, created};
use crate::plan::{Holder, Plan};

/// The holder of the contested member's `nth` key. Its first two are its operator key and its recovery key.
fn holder(nth: u32) -> Holder {
    Holder::Trader(u32::MAX / 2 + nth)
}

/// Repeats the fight until the load ends. In each round the operator key is "stolen", the thief disputes the recovery,
/// and the governors decide against the thief.
pub async fn tour(plan: &Plan, governance: &Governance, clock: Clock) -> Result<()> {
    let key = |nth| plan.key(holder(nth));
    let (name, address) = ("contested".into(), "contested.invalid:1".into());
    let admit = Motion::admit(name, &key(0), &key(0), address, None);
    let member = MemberId(created(governance.carry(admit).await?)? as u32);
    let (operator, recovery) = (Sender::Operator(member), Sender::Recovery(member));
    governance.send(holder(0), operator, Operation::set_recovery_key(&key(1))).await?;

    let (mut thief, mut next) = (0, 2);
    while clock.now() < plan.workload.length_us {
        let recover =
            || governance.try_send(holder(1), recovery, Operation::recover_operator_key(&key(next)), None);
        let dispute = Operation::set_recovery_key(&key(next + 1));
        let unbonding_seconds = Some(plan.rules().unbonding_seconds + u64::from(next));
        tokio::try_join!(
            recover(),
            governance.send(holder(thief), operator, dispute),
            governance.carry(Motion::SetRules(RuleChange { unbonding_seconds, ..RuleChange::default() })),
        )?;
        clock.reach(clock.now() + SECOND).await;
        recover().await?;
        governance
            .carry(Motion::UpholdKeyChange { member, replaces: KeyRole::Operator, key: key(next).public() })
            .await?;
        while recover().await? != Outcome::Done && clock.now() < plan.workload.length_us {
            clock.reach(clock.now() + SECOND / 4).await;
        }
        (thief, next) = (next, next + 2);
    }
    Ok(())
}
