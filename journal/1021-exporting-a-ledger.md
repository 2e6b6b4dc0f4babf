# 1021. Exporting a ledger to a new network

**The problem.** Once [a log cannot go on](1020-no-log-goes-on-without-witnesses.md), its money must. A genesis is poorer than a ledger: it has no holds, no
unbonding or forfeited stake, no revoked clients, no freezes and no members without a seat. It also mints each founder's stake on top of the accounts. A plain
list of balances would therefore lose held money, create stake, and bring stolen keys back to life.

## Where the export stands

| Option | Verdict |
|---|---|
| The survivor's own state | Simplest. It drops saved transfers that another survivor holds without a state, which accepted loss had kept |
| What a plan would keep, up to the highest QC | Keeps more, but no certificate covers that root, and it pays requests that may never have committed |
| **The last certified root that the given reports lead to** | Chosen. It shares the plan's code for joining reports and refusing rivals |

Giving a report is taking its word, since retired keys can forge one. That is what `--believe` said, but a forgery now enters only a genesis that all founders must
agree on. The export says from which position it relies on the reports.

In 3,000 draws of honest reports, every export was of the true log and reached all that they proved. We expected the same of a second search, and one draw in 1,500 fell
short, at position 15 of 44. Its reports led to a close only by blocks with a QC, and no report held that checkpoint. A plan executes such blocks for good, which an export
cannot risk, since it might then end at no certified root. We left that: the export prints that a report claims more, and `--entries-from` brings the checkpoint.

## What the genesis cannot hold

| In the old ledger | Chosen | Rejected |
|---|---|---|
| An open hold | Back to the payer, as on expiry, and listed | Holds in genesis: a new format, for deadlines that pass during the outage anyway |
| A founder's stake | It stays bonded, and the founder must state the same | Minting new stake, which raises the supply |
| Other stake | A new account, whose client has the operator key that could have withdrawn it | An existing account: the ledger does not know which, and a member may have none |
| Forfeited stake | A frozen account whose key nobody holds | Burning it, after which the issuer's books would differ from the supply |
| A revoked client | A key that nobody holds, which its bank can replace as before | Its last key, which may be the thief's |
| A freeze, or a closed account | Two optional columns of the opening accounts | Only a list, which leaves frozen money free until someone acts |
| Clients of a member that is no founder | A custodian that the founders name | A default, since that bank can replace their keys |
| A request in doubt | Each client's used sequences are listed | |

The founders are named at the export and not at the assembly. The accounts then depend on nothing that the assembler chooses, so each survivor's files are the same bytes, and
`genesis install --export` holds the genesis against a bank's own copy.

The network's id already hashes the first state and the founding time, so even a network of the same name gets a new one. The test keeps the old network running
beside the new, and offers each the other's requests and receipts.

## S50

[S50](890-no-governors-after-a-disaster.md) was a wait that only governors could end, when too few had keys. No rule of seating can end it, and letting a plan name
governors would give the signers of any recovery a new power. An export needs no governor, takes any member with a bond as a founder, and with a blocking set of
witnesses loses nothing. So it is the answer, and S50 is now a stated limit. Its test asserts the wait, and one on real processes founds the new network.
