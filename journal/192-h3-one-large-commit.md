# 192. H3: after one large commit, a node serves its log 32 entries at a time

**How it showed.** A late executor committed a hundred blocks as one record. 4,096 entries of it then took 128 pages and 896 MiB of reads, and an export seemed stuck.

**Cause.** A page's budget of reads was spent on its first entry, whose record alone exceeded it. The next page read that record again.

**Fix.** A page may read as much again as its first entry cost. So at least half of what it reads is new, however large the record.

**Test.** `paging_through_one_large_commit_costs_no_more_than_through_many_small_ones`.

**Cost.** One page of such a commit reads up to twice as much. A peer is charged for that.
