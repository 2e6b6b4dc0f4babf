//! A noisy host, whose hypervisor takes a processor away from whichever thread is on it.
//!
//! The stalls follow a Pareto distribution with a shape of 1.5, so most last a millisecond or two, and one in 2,800 lasts over 200 ms.

use std::time::Duration;

use crate::{Rng, ms};

const SHORTEST: Duration = ms(1);
const LONGEST: Duration = ms(1500);
const SHAPE: f64 = 1.5;

/// For how long a thread stands still in the course of this `work`, if it loses so many `percent` of its time that way.
pub(super) fn during(work: Duration, percent: u8, rng: &mut Rng) -> Duration {
    if percent == 0 {
        return Duration::ZERO;
    }
    let mut uniform = || rng.within(1..=1 << 40) as f64 / (1_u64 << 40) as f64;
    let mean_stall = SHORTEST.mul_f64(SHAPE / (SHAPE - 1.0));
    let mean_run = mean_stall * u32::from(100 - percent) / percent.into();
    let (mut done, mut stalled) = (Duration::ZERO, Duration::ZERO);
    loop {
        done += mean_run.mul_f64(-uniform().ln());
        if done >= work {
            return stalled;
        }
        stalled += SHORTEST.mul_f64(uniform().powf(-1.0 / SHAPE)).min(LONGEST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_loses_the_stated_part_of_its_time_however_its_work_is_divided() {
        for pieces in [100, 1_000_000] {
            let (mut rng, work) = (Rng::new(0, "steal"), crate::seconds(600));
            let stalled: Duration = (0..pieces).map(|_| during(work / pieces, 40, &mut rng)).sum();
            let part = stalled.div_duration_f64(work + stalled);
            assert!((0.38..0.42).contains(&part), "{part}");
        }
    }
}
