//! What a new network opens with, so that it has all the money of an exported ledger and no more.
//!
//! Accounts and clients keep their numbers, and open holds go back to their payers, as they would on expiry. Each founder's
//! stake stays bonded. All other stake goes into new accounts, since a genesis has no place for it elsewhere.
//!
//! A genesis holds no approval rule and no freeze of a member. So what those guarded opens locked, for a founder to unlock.

use std::collections::BTreeMap;

use epochal_ledger::{
    Damage, Genesis, GenesisClient, GenesisCurrency, Imbalance, InheritedTags, Ledger, MemberStatus, Rules,
};
use epochal_protocol::{
    Account, AccountId, ClientId, Currency, Cutoff, Freeze, Hash, LargestAmount, MemberId, NetworkId,
    Position, PublicKey, Stake,
};
use serde::{Deserialize, Serialize};

use crate::Export;

/// The key of a client that nobody may sign for. It is a sentence, so nobody knows a secret for it.
const NO_KEY: PublicKey = PublicKey(*b"epochal: nobody has this key....");

/// All of a new network's first state but its accounts, its governors and its founders' keys.
///
/// It holds nothing that differs between survivors at one position, so their copies are the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Opening {
    /// The format of the export, which is [`Self::FORMAT`].
    pub format: u32,
    /// The old network.
    pub network: NetworkId,
    /// The last entry of the old log that the balances reflect.
    pub position: Position,
    /// The certified root of the old state there.
    pub state_root: Hash,
    /// The rules that were in force, with a minimum stake that every founder has.
    pub rules: Rules,
    /// The new members 0 and up.
    pub founders: Vec<Heir>,
    /// Every old client, and then the owners of `released`. One that was revoked, or whose member was frozen, has a key that nobody holds.
    pub clients: Vec<GenesisClient>,
    /// Every currency.
    pub currencies: Vec<GenesisCurrency>,
    /// The supply of each currency, in minor units.
    pub supplies: BTreeMap<Currency, u128>,
    /// The new accounts that hold the stake that is no longer bonded.
    pub released: Vec<ReleasedStake>,
    /// The idempotency keys that are used up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tags: Option<InheritedTags>,
    /// The cut-off of the day after the old log's last, if the governors have set one. The last day's own may be an exception.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cutoff: Option<Cutoff>,
    /// The scheme's time limit, in seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_limit: Option<u32>,
    /// The scheme's largest amounts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub largest_amounts: Vec<LargestAmount>,
}

/// An old member that founds the new network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Heir {
    /// Its number in the old network.
    pub was: MemberId,
    /// Its name.
    pub name: String,
    /// The stake of its old seat or, if it had none, its bond.
    pub stake: Stake,
}

/// An account that follows the old ones, and holds stake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleasedStake {
    /// The account.
    pub account: AccountId,
    /// A new client, whose key is the member's operator key.
    pub owner: ClientId,
    /// The old member whose stake it was. Forfeited stake has none, and nobody holds its owner's key.
    pub member: Option<MemberId>,
    /// The amount, in minor units of the stake currency.
    pub amount: u64,
    /// Whether it opens frozen, because it was forfeited, or evidence or the governors had frozen it.
    pub is_frozen: bool,
}

/// Why a new network cannot open as it was asked to. Each message says what to do next.
#[derive(Debug, thiserror::Error)]
pub enum BadOpening {
    /// A founder is no member, is named twice or has no stake.
    #[error("member {member} cannot be a founder, since {why}; the members with a bond are {bonded}")]
    Founder {
        /// The member.
        member: MemberId,
        /// What is wrong with it.
        why: &'static str,
        /// The members that could be founders.
        bonded: String,
    },
    /// A client would belong to no member.
    #[error(
        "{0} needs a founder to answer for it; name one with --custodian, whose operator can then replace the keys of such clients"
    )]
    NoCustodian(String),
    /// The custodian is no founder.
    #[error("the custodian, member {0}, must be among the founders")]
    Custodian(MemberId),
    /// A genesis is not the one that the export calls for.
    #[error("this genesis does not follow from the export: {0}")]
    Mismatch(String),
    /// The old ledger's money does not add up.
    #[error("{0}; use another survivor's home")]
    Imbalance(#[from] Imbalance),
    /// A page of the old ledger is damaged.
    #[error("{0}; use another survivor's home")]
    Damage(#[from] Damage),
}

/// One account of the new network.
#[derive(Clone, Copy, Debug)]
pub struct OpeningAccount {
    /// How it opens. Its balance includes what was on hold, and its freeze includes its member's.
    pub account: Account,
    /// What its bank had frozen.
    pub frozen_by_bank: Freeze,
    /// What the governors had frozen of its member.
    pub frozen_by_governors: Freeze,
}

impl Export {
    /// The opening of a network that these old members found, in this order. The `custodian` takes on the clients of all others.
    pub fn opening(
        &mut self,
        founders: &[MemberId],
        custodian: Option<MemberId>,
    ) -> Result<Opening, BadOpening> {
        let ledger = &mut self.ledger;
        ledger.check_supply()??;
        let members = ledger.committed().members();
        let heirs = heirs(founders, &members)?;
        let renumber =
            |old| (0..).map(MemberId).zip(founders).find_map(|(new, &was)| (was == old).then_some(new));
        let custodian = custodian.map(|old| renumber(old).ok_or(BadOpening::Custodian(old))).transpose()?;
        let answers_for = |old: Option<MemberId>| {
            let orphan = || match old {
                Some(old) => format!("what member {old}, {}, leaves behind", members[old.0 as usize].name),
                None => "the forfeited stake".into(),
            };
            old.and_then(renumber).or(custodian).ok_or_else(|| BadOpening::NoCustodian(orphan()))
        };

        let mut clients = Vec::new();
        while let Some((member, key)) = ledger.client(ClientId(clients.len() as u32))? {
            let key = key.filter(|_| !is_frozen(&members[member.0 as usize]));
            clients.push(GenesisClient { member: answers_for(Some(member))?, key: key.unwrap_or(NO_KEY) });
        }
        let unbonded = members.iter().map(|member| {
            let kept = heirs.iter().find(|heir| heir.was == member.id).map_or(0, |heir| heir.stake.0);
            let parcels = member.unbonding.iter().map(|parcel| u128::from(parcel.amount));
            (Some(member), u128::from(member.bond - kept) + parcels.sum::<u128>())
        });
        let mut released = Vec::new();
        for (member, mut left) in unbonded.chain([(None, ledger.forfeited())]).filter(|&(_, left)| left > 0) {
            let owner = ClientId(clients.len() as u32);
            let key = member.filter(|it| !is_frozen(it)).map_or(NO_KEY, |it| it.operator_key);
            let is_frozen = member.is_none_or(|it| it.accused || is_frozen(it));
            let member = member.map(|it| it.id);
            clients.push(GenesisClient { member: answers_for(member)?, key });
            while left > 0 {
                let account = AccountId(ledger.accounts() + released.len() as u64);
                let amount = u64::try_from(left).unwrap_or(u64::MAX);
                released.push(ReleasedStake { account, owner, member, amount, is_frozen });
                left -= u128::from(amount);
            }
        }

        let (head, known) = (ledger.tip().ledger_head, ledger.currencies().iter());
        let min_stake = heirs.iter().map(|heir| heir.stake).fold(ledger.rules().min_stake, Stake::min);
        let scheme = ledger.scheme();
        let days = ledger.rules().business_days(scheme.cutoffs.clone());
        let next_day = days.day_of(head.time).date.next();
        Ok(Opening {
            cutoff: days.changes.iter().any(|it| it.from <= next_day).then(|| days.cutoff_on(next_day)),
            time_limit: scheme.time_limit,
            largest_amounts: scheme.largest_amounts.clone(),
            format: Opening::FORMAT,
            network: self.network,
            position: head.position,
            state_root: head.state_root,
            rules: Rules { min_stake, ..ledger.rules() },
            founders: heirs,
            clients,
            currencies: (known.clone())
                .map(|it| GenesisCurrency { currency: it.currency, decimals: it.decimals, issuer: it.issuer })
                .collect(),
            supplies: known.map(|it| (it.currency, it.supply)).collect(),
            released,
            tags: ledger.tags(|_| Ok::<_, Damage>(()))?,
        })
    }

    /// The new network's accounts, from 0 up. They are read one at a time, since there may be billions.
    pub fn accounts(&mut self, opening: &Opening) -> impl Iterator<Item = Result<OpeningAccount, Damage>> {
        let (members, ledger) = (self.ledger.committed().members(), &mut self.ledger);
        let old = (0..ledger.accounts()).map(move |id| carry_over(ledger, AccountId(id), &members));
        old.chain(opening.released.iter().map(|stake| {
            let frozen = Freeze { debits: stake.is_frozen, credits: false };
            let account =
                Account { frozen, ..Account::new(stake.amount, stake.owner, opening.rules.stake_currency) };
            Ok(OpeningAccount { account, frozen_by_bank: Freeze::default(), frozen_by_governors: frozen })
        }))
    }
}

impl Opening {
    /// The format that this release writes. It also reads format 1, which has the slots of its tags here and not in a file.
    pub const FORMAT: u32 = 2;

    /// Gives a genesis these rules, limits, clients, currencies and tags, and this cut-off unless it has one. It must have these
    /// founders, and no clients yet.
    pub fn fill(self, genesis: &mut Genesis) -> Result<(), BadOpening> {
        self.check_founders(genesis)?;
        if !genesis.clients.is_empty() {
            let why =
                "the clients keep their numbers, so each founder must make its file without --client-key";
            return Err(BadOpening::Mismatch(why.into()));
        }
        (genesis.rules, genesis.clients, genesis.currencies) = (self.rules, self.clients, self.currencies);
        (genesis.tags, genesis.predecessor) = (self.tags, Some(self.network));
        let directory = &mut genesis.directory;
        (directory.time_limit, directory.largest_amounts) = (self.time_limit, self.largest_amounts);
        directory.cutoff = directory.cutoff.take().or(self.cutoff);
        Ok(())
    }

    fn check_founders(&self, genesis: &Genesis) -> Result<(), BadOpening> {
        let found = genesis.founders.iter().map(|it| (&it.name, it.stake));
        if found.eq(self.founders.iter().map(|it| (&it.name, it.stake))) {
            return Ok(());
        }
        let wanted = self.founders.iter().map(|it| format!("{:?} with the stake {}", it.name, it.stake));
        let wanted = Vec::from_iter(wanted).join(", ");
        Err(BadOpening::Mismatch(format!("its founders must be, in this order, {wanted}")))
    }

    /// Fails unless this genesis has these rules, limits, founders, clients, currencies and tags, and its money adds up to each old supply.
    /// `balances` are the sums of its opening accounts, in any grouping.
    pub fn check(
        &self,
        genesis: &Genesis,
        balances: impl Iterator<Item = (Currency, u128)>,
    ) -> Result<(), BadOpening> {
        self.check_founders(genesis)?;
        for (is_same, what) in [
            (genesis.rules == self.rules, "it has other rules"),
            (
                genesis.directory.time_limit == self.time_limit
                    && genesis.directory.largest_amounts == self.largest_amounts,
                "it has other limits on payments between banks",
            ),
            (genesis.clients == self.clients, "it has other clients, or other keys for them"),
            (genesis.currencies == self.currencies, "it has other currencies or issuers"),
            (genesis.tags == self.tags, "it has other idempotency keys"),
            // 02233261 named none, and began every network with version 2.
            (
                genesis.predecessor == Some(self.network) || genesis.version < 3,
                "it does not name the old network",
            ),
            (genesis.accounts.is_empty(), "it has accounts of its own"),
        ] {
            is_same.then_some(()).ok_or_else(|| BadOpening::Mismatch(what.into()))?;
        }
        let stakes = genesis.founders.iter().map(|it| (self.rules.stake_currency, u128::from(it.stake.0)));
        let mut sums = BTreeMap::from_iter(self.supplies.keys().map(|&currency| (currency, 0)));
        for (currency, amount) in balances.chain(stakes) {
            *sums.entry(currency).or_default() += amount;
        }
        let supply = |currency| self.supplies.get(currency).copied().unwrap_or(0);
        match sums.iter().find(|&(currency, &sum)| sum != supply(currency)) {
            Some((currency, sum)) => Err(BadOpening::Mismatch(format!(
                "it has {sum} minor units of {currency}, and the old network had {}; export the accounts again",
                supply(currency)
            ))),
            None => Ok(()),
        }
    }
}

fn is_frozen(member: &MemberStatus) -> bool {
    member.frozen != Freeze::default()
}

fn heirs(founders: &[MemberId], members: &[MemberStatus]) -> Result<Vec<Heir>, BadOpening> {
    let can_found = |member: &&MemberStatus| member.bond > 0 && !member.evicted;
    let heir = |(nth, &member): (usize, &MemberId)| {
        let why = match members.get(member.0 as usize) {
            None => "there is no such member",
            Some(_) if founders[..nth].contains(&member) => "it is named twice",
            Some(status) if !can_found(&status) => "it has no bond, and so must join later",
            Some(status) if status.accused => "evidence has frozen its bond",
            Some(status) => {
                let stake = status.stake.unwrap_or(Stake(status.bond));
                return Ok(Heir { was: member, name: status.name.clone(), stake });
            }
        };
        let bonded = members.iter().filter(can_found).map(|it| format!("{} ({})", it.id, it.name));
        Err(BadOpening::Founder { member, why, bonded: Vec::from_iter(bonded).join(", ") })
    };
    founders.iter().enumerate().map(heir).collect()
}

/// A genesis cannot freeze or remove a member, so the governors' freeze is put on each of its accounts, and a removal freezes their
/// credits. Nor can it ask for a second key, or hold caps, so an account that had either pays nothing until its bank has set that again.
fn carry_over(
    ledger: &mut Ledger,
    id: AccountId,
    members: &[MemberStatus],
) -> Result<OpeningAccount, Damage> {
    let old = ledger.account(id)?.expect("the supply check has read every account");
    let (member, _) = ledger.client(old.owner)?.expect("only a client can own an account");
    let (by_bank, mut by_governors) = (old.frozen, members[member.0 as usize].frozen);
    by_governors.credits |= ledger.removed().contains(&member);
    let frozen = Freeze {
        debits: by_bank.debits || by_governors.debits || old.needs_approval || old.is_capped,
        credits: by_bank.credits || by_governors.credits,
    };
    let account = Account {
        frozen,
        closed: old.closed,
        ..Account::new(old.balance + old.held, old.owner, old.currency)
    };
    Ok(OpeningAccount { account, frozen_by_bank: by_bank, frozen_by_governors: by_governors })
}
