# Q903. A list was sent after its deadline

**Found by** a tester of the bulk call. No release had it.

**Cause.** Only a caller that waited for an outcome noticed the deadline. One that was busy, or always found an outcome ready, never did. So requests of `submit_all` were first sent, and paid, however long after it.

**Fix.** The pipeline knows each list's deadline, and ends its calls before it sends anything more.

**Test.** `nothing_is_sent_after_its_deadline_though_its_caller_is_slower_than_its_receipts`.
