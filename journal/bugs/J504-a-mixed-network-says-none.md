# J504. In a mixed network, a gateway still said that a final payment did not exist

**Found by** a tester of the fix of [S425](S425-a-lone-endpoint-that-is-cut-off.md), of which it is the rest.

**How it showed.** Two of four seats ran 02233261, and the gateway's only node was cut off silently. A search for a final payment got 200 and no events.

**Cause.** That release does not know the question of [the read index](../2260-a-read-index.md), so such a peer counted for as long as it seemed to be connected.

**Fix.** It gets the challenge that a starting node sends, whose report has its high QC and echoes the nonce. So it counts by the same rule as any other seat.

A first attempt sent a ping. That stopped a node that was cut off, but not one that lagged, since a pong shows no high QC.

**Test.** `silent_peers_of_the_last_release_vouch_for_nothing`, and `peers_of_the_last_release_count_once_the_ledger_covers_their_reports`. The second replaces `peers_of_the_last_release_hold_no_call_up`, which demanded the bug. The tester's script passes with real nodes of 02233261.

**Cost.** In a mixed network, each empty answer waits while the older seats check their records with their cosigners.
