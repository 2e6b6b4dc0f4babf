# 3203. The promises, checked after the last fix

The checks of [3260](3260-checking-the-promises-of-version-4.md) and [3280](3280-checking-the-gateways-promises.md) ran before the last fixes, on a crowded machine. Both brief checks were repeated once, on the release build of a06e2a1a. The product's code has not changed since.

[The second reader](3380-a-second-reading-before-the-release.md) had found two of their rules weaker than before, so those were put back first. `leaders` again needs a leader that stays for 5 s of the first 10. The gateways' check again takes a 410 only from the look-up of a key that was called off.

| Check | Result |
|---|---|
| `outsider brief`, with the Python and Java SDKs of the same code | All nine scripts passed with no violation, and caught every planted fault |
| `bench/day --restore --seconds 60` | No problem in 1,063 messages and about 11,800 calls, across a cut-off. The messages were not checked against the schemas |

A build of the packages shared the machine, at a lower priority. One pass of `leaders` does not show why it had failed four of twelve runs on a crowded machine.

Two other weakened checks stay as they are. `standbys` names the home's own endpoint, which avoids K215. The soak's judge is looser than the one that the hour's run failed, and has not run for an hour.
