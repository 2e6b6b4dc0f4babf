//! What one host keeps of the trace, which can have tens of millions of steps.

use super::trace::Step;

/// The sample has from this many steps to twice as many, unless the trace has fewer.
const SAMPLE: usize = 1000;

#[derive(Default)]
pub struct Share {
    /// The steps of this host's clients, in time order.
    pub ours: Vec<Step>,
    /// Evenly spaced steps of all clients, beginning with the very first. It is the same on every host.
    pub sample: Vec<Step>,
    /// The steps of all clients.
    pub total: u64,
    /// How often the sample has been thinned by half.
    halvings: u32,
}

impl Share {
    pub(super) fn push(&mut self, step: Step, is_ours: bool) {
        if is_ours {
            self.ours.push(step);
        }
        if self.total.is_multiple_of(1 << self.halvings) {
            self.sample.push(step);
        }
        if self.sample.len() == 2 * SAMPLE {
            self.sample = self.sample.iter().copied().step_by(2).collect();
            self.halvings += 1;
        }
        self.total += 1;
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::ClientId;

    use super::*;
    use crate::workload::trace::Call;

    #[test]
    fn a_host_with_no_clients_keeps_only_an_even_sample() {
        let mut share = Share::default();
        (0..10_000)
            .for_each(|at_us| share.push(Step { at_us, client: ClientId(0), call: Call::Resend }, false));
        assert!(share.ours.is_empty());
        assert!(share.sample.iter().map(|step| step.at_us).eq((0..10_000).step_by(8)));
    }
}
