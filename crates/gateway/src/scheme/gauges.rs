//! The metrics by which a bank sees that its payments fail, or soon will.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use epochal_protocol::{AccountId, MemberDirectory, MovementKind, Refusal};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// Other banks choose the codes with which they reject, so only so many of each bank's get a series of their own.
const MAX_REASONS: usize = 32;

pub type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

/// How a hold ended, as one of its accounts saw it.
#[derive(PartialEq, Eq, Hash)]
pub struct Ending<'a> {
    pub is_incoming: bool,
    pub counterparty: AccountId,
    pub kind: MovementKind,
    pub reason: Option<&'a str>,
}

#[derive(Default)]
pub struct SchemeGauges {
    pub balance: Family<Labels<2>, Gauge<f64, AtomicU64>>,
    pub floor: Family<Labels<2>, Gauge<f64, AtomicU64>>,
    pub signed_off: Family<Labels<1>, Gauge>,
    payments: Family<Labels<4>, Counter>,
    incoming_timeouts: Counter,
    refusals: Family<Labels<2>, Counter>,
    names: Mutex<Names>,
}

#[derive(Default)]
struct Names {
    directory: Arc<MemberDirectory>,
    /// The BIC under which that lists each account. No other account is looked up, so counting reads nothing.
    bics: HashMap<AccountId, String>,
    /// By BIC.
    reasons: HashMap<String, BTreeSet<String>>,
}

impl Names {
    fn of(&self, account: AccountId) -> String {
        self.bics.get(&account).map_or("unlisted", String::as_str).into()
    }
}

impl SchemeGauges {
    pub fn new(registry: &mut Registry) -> Self {
        let all = Self::default();
        registry.register(
            "payments",
            "Holds that have ended, by direction, other bank, outcome and reason",
            all.payments.clone(),
        );
        registry.register(
            "incoming_timeouts",
            "Holds for this bank that expired unanswered",
            all.incoming_timeouts.clone(),
        );
        registry.register(
            "refusals",
            "Answers that the ledger refused an order, by payee's bank and reason",
            all.refusals.clone(),
        );
        registry.register(
            "balance",
            "What a listed account, or one with a floor, can spend, in major units",
            all.balance.clone(),
        );
        registry.register(
            "balance_floor",
            "The floor that the configuration gives an account",
            all.floor.clone(),
        );
        registry.register(
            "signed_off",
            "Whether the bank, or one that it sponsors, takes no holds",
            all.signed_off.clone(),
        );
        all
    }

    /// Names counterparties by this directory from now on.
    pub fn name_by(&self, directory: &Arc<MemberDirectory>) {
        let mut names = self.names.lock();
        if Arc::ptr_eq(&names.directory, directory) {
            return;
        }
        let members = directory.members.iter().filter_map(|it| Some((it.bic.as_ref()?, &it.accounts)));
        let banks = members.chain(directory.scheme.participants.iter().map(|it| (&it.bic, &it.accounts)));
        names.bics =
            banks.flat_map(|(bic, accounts)| accounts.iter().map(|it| (it.account, bic.clone()))).collect();
        names.directory = directory.clone();
    }

    pub fn on_endings(&self, Ending { is_incoming, counterparty, kind, reason }: Ending, count: u64) {
        let mut names = self.names.lock();
        let bank = names.of(counterparty);
        let (outcome, reason) = match kind {
            MovementKind::Accept => ("settled", ""),
            MovementKind::Expire => ("timed_out", "AB05"),
            _ => {
                let (seen, code) = (names.reasons.entry(bank.clone()).or_default(), reason.unwrap_or("MS03"));
                seen.extend((seen.len() < MAX_REASONS).then(|| code.into()));
                ("rejected", if seen.contains(code) { code } else { "other" })
            }
        };
        let direction = if is_incoming { "incoming" } else { "outgoing" };
        let labels = [
            ("direction", direction.into()),
            ("counterparty", bank),
            ("outcome", outcome.into()),
            ("reason", reason.into()),
        ];
        self.payments.get_or_create(&labels).inc_by(count);
        if is_incoming && kind == MovementKind::Expire {
            self.incoming_timeouts.inc_by(count);
        }
    }

    pub fn on_refusal(&self, payee: AccountId, refusal: Refusal) {
        let reason = serde_json::json!(refusal).as_str().unwrap_or_default().into();
        self.refusals
            .get_or_create(&[("counterparty", self.names.lock().of(payee)), ("reason", reason)])
            .inc();
    }
}

#[test]
fn a_bank_that_invents_reasons_adds_few_series() {
    let mut registry = Registry::default();
    let (gauges, mut text) = (SchemeGauges::new(&mut registry), String::new());
    for code in 0..1000 {
        let (reason, kind) = (format!("X{code}"), MovementKind::Reject);
        gauges.on_endings(
            Ending { is_incoming: false, counterparty: AccountId(1), kind, reason: Some(&reason) },
            1,
        );
    }
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    assert_eq!(text.matches("payments_total{").count(), MAX_REASONS + 1);
    assert!(text.contains(r#"reason="other"} 968"#), "{text}");
}
