# 1101. The tests that went with accepted loss, the throttle and U24, checked by a second reader

A test that is replaced must keep its faults and its limits. Each changed test was read beside its version at 1b93e7e4. [1086](1086-the-tests-that-the-cosigner-replaced.md) covers the cosigner's.

## Weaker, and restored

| Test | How it was weaker | Now |
|---|---|---|
| The searches of `disaster_plans.rs` | [1020](1020-no-log-goes-on-without-witnesses.md) kept the thresholds on how many plans are made, but counted exports towards them. An honest export always succeeds, so they would have passed with no plan at all. Counted alone, plans were 31 where 34 are demanded, and 122 where 376 are | Only plans count. Each draw is tried once more with an honest report that has every block, which gave 90 and 481. The search with spoilt heads then had 284 of 751, since most are rightly refused, so it draws three times as many |
| The same, with liars | Accepted loss had been given the forged reports, and the export was given only the honest ones | It gets both. It may take a liar's word, but only for what follows all that the honest reports prove |
| `with_too_few_witnesses_a_survivor_takes_no_certificate_on_trust` | It also accepted a refusal for a missing block, which the forger can supply | The forger supplies it, and the refusal must be for the witnesses |
| `no_corrupt_byte_of_a_volume_is_ever_served` | Volumes gained 16 bytes in front, and its offsets stayed | They moved too |

## As strict

- **Accepted loss.** Each script keeps its faults, and now demands a refusal, mostly with a true export. The two in `trust_anchor.rs` moved to a fixture of the first release. Those that were deleted gave up a close, which nothing can do now.
- **The excuse `certifies_closes`** lets an export stop at a close that no honest report certifies. That is less than accepted loss reached, but the export must still be of the true log.
- **U24's test** could only ask that a leaver is not released. It now erases the leaver, rots more, and demands every receipt. The tests that gained `lose_parity` would otherwise no longer reach the repair from peers.
- **S51's and S52's tests** keep their loads and limits, and the long sieges are unchanged. `laggards.rs` demands no slowing, where `throttling.rs` allowed a minute of it. One newcomer is now paused to make it
  700,000 entries behind, since the attackers no longer outrun it.
- **`stale_keys.rs`** searches for both halves on both machines. Its rival now needs the cosigners' folders, and a new test shows that homes alone certify nothing.
- **The lab** excuses a restored validator only if it lost a half, and before did so whenever `keys/` was restored.

## Changed in meaning

S50's test expected the members to return, and failed. It now runs the same steps and asserts that they wait. So S50 is a stated limit with a way out, and was not fixed.

## Added

`World::fail_sync` now fails a cosigner's sync too, three times in ten. A cosigner's disk error used to cut its power, which emptied the page cache that this fault needs, so it is now only killed.
