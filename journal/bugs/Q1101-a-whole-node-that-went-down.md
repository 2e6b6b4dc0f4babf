# Q1101. An import went on after its one whole node had gone down

**Found by** the second reader of [M1106](M1106-any-waiver-excused-any-gap.md), by reading. It broke P53, and was never released.

**Cause.** The import asked only once whether some node was whole, and took every receipt that was missing from then on for waived. But a long import outlasts that answer. If the whole node went down, a node that was rebuilding answered in its place. A key of 0.3.0 from that node's gap, whose outbox was lost, could then pay twice.

**Fix.** A batch with a missing receipt counts only if a node was whole both just before it was read and just after. Otherwise the import stops, and keeps its progress.

**What it left.** A whole node that was out of reach for just one batch, and answered on both sides of it, was not noticed. Nor was an endpoint that falsely said that it was whole. [K5004](K5004-an-import-passed-sound-history.md) closed both.

**Test.** `an_import_stops_if_the_one_whole_node_goes_down_while_it_reads`, which was seen to fail.
