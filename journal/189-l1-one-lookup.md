# 189. L1: one lookup reads the index of every segment

**How it showed.** A sender kept using sequences on both sides of an old one. A lookup of that one then read every index since, and the node served no history to clients or peers meanwhile.

**Cause.** A summary held each sender's lowest and highest sequence, on the assumption that sequences rise with the log.

**Fix.** A summary holds the exact runs of sequences, so a search enters one summary of each tier. An honest sender has about one run. To bound memory, a summary has at most 2^20, and beyond that the most scattered
senders fall back to a single span. To make a search read sixteen more indexes then takes a million entries, in place of two.

**Tests.** `no_sender_can_make_one_search_read_the_index_of_every_segment`, and `runs_are_exact_until_there_are_too_many…`.

**Cost.** Summaries and indexes have a new layout. Writing a summary reads each index's table of requests once. A search still runs to its end in one step. The public archives' index by request keeps single spans, and bounds the files that a search opens.
