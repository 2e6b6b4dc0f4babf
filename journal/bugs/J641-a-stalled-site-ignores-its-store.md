# J641. A stalled site stayed stalled after its shared store had gone past the gap

**Found by** a tester of the gateway.

**How it showed.** Two sites shared PostgreSQL. One stalled at a waived entry, and the other, which had `waived_through`, copied the feed. The first gave 503 for events until it was restarted.

**Cause.** A stalled feed is left out of the rounds, and its retry asked only the endpoints.

**Fix.** The retry also ends once the store has that feed beyond the place of the stall.

**Test.** `a_stalled_site_goes_on_once_another_has_copied_the_feed`.

**Cost.** Each retry of a stalled feed reads one row.
