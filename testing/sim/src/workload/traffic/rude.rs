//! Clients that use no SDK. They send at their own rate, to every validator in turn, and ignore every refusal.

use epochal_protocol::Position;
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_replica::Call;
use epochal_workload::Rudeness;

use super::population::RUDE_CLIENTS;
use crate::World;

impl World {
    /// The next rude call, and the client whose connection it uses.
    pub(super) fn draw_rude_call(&mut self, rudeness: Rudeness) -> Option<(usize, Call)> {
        let traffic = self.traffic();
        let nth = match rudeness {
            Rudeness::ManyKeys => traffic.stats.rude_calls / traffic.validators.len() % RUDE_CLIENTS,
            _ => 0,
        };
        let (client, own) = (traffic.accounts.population.clients + nth, traffic.accounts.of_rude_client(nth));
        let request = match rudeness {
            Rudeness::OneKey | Rudeness::ManyKeys => traffic.sign(client, own, 1),
            Rudeness::Batches => traffic.sign(client, own, MAX_TRANSFERS),
            Rudeness::Resends => traffic.latest.clone()?,
            Rudeness::Forgeries => traffic.forge(client, own),
            Rudeness::Impersonation => {
                let (victim, account) = traffic.accounts.payer(&mut traffic.rng);
                traffic.forge(victim, account)
            }
            Rudeness::Reads => {
                let (_, account) = traffic.accounts.payer(&mut traffic.rng);
                return Some((client, Call::Balance { account, min_position: Position(0) }));
            }
        };
        Some((client, Call::Submit(request)))
    }
}
