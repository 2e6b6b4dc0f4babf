# 648. Damage to a node's folder, and other doubts: no further bug

| Doubt | Verdict |
|---|---|
| One file of `data/` is lost, cut short, or put back as it was earlier | For each file in turn, the store starts, gives no wrong entry, receipt or account, and mends from peers or asks for the state: `no_file_that_is_lost_cut_or_older_stops_a_start_or_gives_a_wrong_answer` |
| Spare segments of no bytes linger | A node keeps one ready, and each start deletes those of the run before: `spare_segments_that_were_never_written_are_deleted_at_the_next_start` |
| The two limits in [352](352-a-feed-that-is-kept-behind.md) have no test | They were V40, which [515](515-a-scant-page-wins-no-race.md) fixed and tests. What remains is V43 |
| K27: the SIMD verifier is on by default | As [409](409-what-was-argued-and-what-held.md) says, no input is known that it wrongly accepts, so no test can fail. It stays a stated risk |
