# 409. K18, K27 and other doubts: no further bug

| Doubt | Verdict |
|---|---|
| K18: two runs at 100,000 a second stuck while the lab collected the logs | [H3](192-h3-one-large-commit.md) gave that very symptom on real processes, from a validator that executes late at that rate, and is fixed. The two runs' disks were not kept, so that it was their cause is an inference |
| K27: the SIMD verifier's acceptance is final, and it is on by default | No input is known that it wrongly accepts, so there is nothing to show. It is tested against `ed25519-zebra` on hostile batches, `epochal audit` does not use it, and SECURITY.md states the risk and the switch |
| Root's `config.toml.new` follows a link | It was M6, and is [fixed](203-from-the-nodes-user-to-root.md) |
| `max_clients` is never compared with the limit on open files | It is since [F2's fix](200-sockets-count-until-closed.md): `a_low_limit_costs_connections_and_leaves_the_store_its_half` |

These attacks on earlier fixes were run, and found nothing.

| Fix | Attack |
|---|---|
| [W1](290-a-seat-that-cannot-vote.md), [C9](291-a-slow-clock-that-is-hidden.md) | 30 pairs of faults on two validators of four: a slow executor, link, clock or check of signatures, beside those, a fast clock, lost keys, an empty disk, a rollback or a crash. Three transfers were saved in each, within about ten minutes |
| [C5](292-a-distance-that-follows-the-link.md) | Links that turn slow by 30 ms to 1 s each way, at one, six or ten validators of twenty, or that flap. 400 transfers took at most 4.4 s |
| [U4](273-pings-for-a-ledger-that-lags.md) | A clock behind the log's [broke it](400-u5-a-clock-behind-the-log.md). After that fix, 36 mixes of lag, skew, closes and committee size denied no transfer that was six seconds old |
| [L1](189-l1-one-lookup.md), [L4](198-l4-old-checkpoints.md) | Their first reproductions, on real processes. The search took 43 reads of the archive in a log of 640 segments |
