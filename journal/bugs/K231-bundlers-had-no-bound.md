# K231. Python's and Java's bundlers had no bound

**Found by** a reader of the journal's caveats. With its store stuck, Python's took 600,000 transfers and 799 MB.

**Cause.** Their `add` cannot wait, and never refused.

**Fix.** Each holds at most 262,144 transfers without a receipt, and then refuses. Making `add` wait would have changed its signature. The bound is high so that programs which add a whole payroll at once keep working.

**Test.** `test_a_full_bundler_takes_no_transfer_until_earlier_ones_have_receipts`, and `BundlerTest.aBundlerWhoseStoreIsStuckTakesOnlySoManyTransfers`.

**Cost.** A counter.
