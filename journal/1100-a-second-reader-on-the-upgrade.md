# 1100. The upgrade, parity and the export, tried by someone who did not write them

**The question.** The fixture of [1075](1075-running-a-cosigner.md) is one network, stopped at one moment, with no TLS. Does the upgrade hold for the other states in which an operator may meet it? And can
[parity](1031-rot-mends-itself.md) or [an export](1021-exporting-a-ledger.md) lose anything?

## What was tried

The binary of 1b93e7e4 founded four validators by the runbook, with TLS, a pruned archive and a backup. Three payers with idempotency keys were at work when every node was killed. After `migrate`, each payment was
repeated, and had to keep its position or pay once. `audit` then ran from genesis, from the nodes and from the archive, and the old backup was restored. Each case ran once.

| The state that the first release left | Result |
|---|---|
| Killed in an open roll call, and at five moments around a close. Only a bare quorum started at first | Held |
| With a leaver that was released, and an admitted bank that only observed. Both with and without `migrate` on those two | Held |
| With a validator that had stood down | Held |
| In a disaster recovery: reported, adopted by one survivor, and adopted by both | Held. The old reports and plans were taken |
| With a member's observer, and a validator that was a close behind | Held. Only the payments were checked |
| A localnet: plain, with epochs of 3 s, with a leaver, and with one that had stood down | `localnet` resumed each by itself |

`migrate` refused a running node and another home's cosigner. A sole validator, its archive and its backup served every receipt after 100 bytes had been overwritten in each of the 44 files that had parity.
An export kept every balance of a ledger with four open holds, both kinds of freeze, a closed account, a revoked client, unbonding stake, currencies of 0, 2, 3 and 18 decimals, and a supply of 2^64 - 1.
`make dist` passed with the cosigner in it, and its package settled a transfer under systemd in a new Debian.

## What was wrong

| Fault | Cause | Fix |
|---|---|---|
| No founder of a network from an export could give a statement | `genesis install` kept the file of `--accounts-csv`, and not that of `--export`. The two features were written at the same time | One method names the file |
| After the upgrade one archived segment got no parity, and was pruned so. Only the scrub or the next start would have found it | A start asked to renew it before it counted as archived, and the request was dropped. The test of this had left out the segment that was still on the disk | It asks when the segment is marked as archived |
| A home that was restored from before the upgrade told its operator to set up a cosigner and migrate it. Until a close, those keys could then sign twice | The warning was only in the runbook's step for the upgrade itself | The message and the runbook say to delete `keys/`. No command can tell such a home from the one that last ran |
| The test that pins the bytes on disk failed | `keys/` had moved to format 3 | Those have a fixture of their own. The old one is unchanged, and must migrate |

**Wrong guesses.** I expected a key to be lost when the record and the keyring are on different sides of a close, and a balance such as `1.234` to be refused as ambiguous on its way back in. Neither happened.

**Not tried.** A real device's failed sync, an archive in S3, and the outboxes of the Python and Java SDKs.
