# 105. Attacking recovery keys, rekeying, motions and onboarding

**Problem.** The features of [097](097-recovery-keys-rekeying-and-rules.md) to [100](100-two-wire-versions.md) had been tested only by their
authors. Someone else read them as an attacker would. Each fault below has a test that failed before its fix. None was a matter of speed, so
the options were argued and not measured.

| Who | Could | Now | Test |
|---|---|---|---|
| One seated member | miss every ordinary roll call and never be removed, since its answer to its own rekeying ended its run of absences. With over a tenth of the stake it delayed every leave, and could hold one that needed its answer for ever | A rekeying counts neither absence nor attendance | `rules/rekeying.rs`, and `seating/RekeyingLiftsRemoval` in the model |
| One seated member | bring a longer unbonding period into force by a rekeying, at which nobody can leave, and so bind those who had asked to leave in time. A longer epoch also put off their close | New rules wait for an ordinary close | `rules/rekeying.rs` |
| One node and one governor | list a harmless text beside the number of a harmful motion. `approve` proved the text, but printed it only after it had been sent | `motions` proves every text that it lists | `lying.rs` |
| One member | name a newcomer's public key as its own operator key. The newcomer's commands looked their member up by key, and so registered its client under the attacker, whose recovery key then took the member back with that client's money | Operators and recovery keys give `--as` again | `lying.rs` |
| One inviting bank | make a newcomer's trust anchor as old as it liked, since `join` took the oldest invitation. Leaked keys of any committee since could then mislead the node | The invitations are checked from the oldest, and the newest is trusted | `lying.rs` |
| An applicant | have someone else's token listed under its own name, where it outlived its expiry and its revocation | A token has one name | `access.rs` |
| An applicant | copy another bank's name and node key into its application, so that `invite` replaced that bank's token | Another bank's file never replaces a credential | `access.rs` |

## Options that lost

**Unique operator keys** would have kept the look-up by key. But a thief could then take each new key first and block a recovery, and a lying node
could still hide the true holder. **A proof of possession** would work, at the cost of a change of format in three SDKs, to save one option. Governors'
keys are unique and only a majority sets them, so they keep the look-up.

**Revoking every name of a token**, alone, would have let an applicant list a victim's digest and then get itself revoked. So a second name is refused,
and revoking all of them is only for a config that was edited by hand.

## Tests that had changed

Simulated clients had come to accept `WrongKey` from any node, for the member whose keys are replaced. The SDK excuses that refusal only from a node
whose position is behind, so the simulator would have missed one that refused a key which it should know. It now demands that the key was set after the
position in the reply. Plain HTTP to a TLS port is now also tried with the right token.

Seeds 0 to 1599 of the family `administration` pass that stricter check. The last 1,500 met the refusal 40 times, always from a node that was behind.

## Rekeying on real processes

`bench/audit --rekeying --rate 1000` passed seeds 961 to 966, with 192,171 transfers and 25 handovers, on a test build and
a machine with four times as much work as cores. Seeds 963 and 964 had maximum latencies of 16.5 s and 18.1 s, though commits never stopped for
over 2.8 s between faults. Without `--rekeying` they had 4.2 s and 3.6 s, and a second run with it had 7.1 s and 3.9 s. The cause is not known,
and should be looked for on a quiet machine.

## Found by reading, and not mended

- **A caller shows one token to all its endpoints**, so any of those banks can use up that credential's budgets at the others. It needs a token for each
  endpoint, in three SDKs.
- **`banks.pem` is one list of authorities**, so any bank's certificate is accepted for every endpoint.
- **The governors can lengthen unbonding with no notice**, by closing the epoch early at the same time, and a leave that waits is bound too. Journal 097
  claimed that they cannot trap stake. They can, for up to a year.

SECURITY.md now states all three. Nothing was found in the negotiation of wire versions, the key files, `epochal audit`, backups, the redo or the account
index, which were read but not attacked by new tests.
