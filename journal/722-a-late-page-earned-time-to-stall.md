# 722. V62: a late page earned an endpoint the time to stall a reader

A break of the fix for [V43](600-a-reader-tries-another-endpoint.md).

**How it showed.** After a quiet spell came a burst of 200 entries, which the honest preferred endpoint gave at once. Another gave the same page seconds later, won its trial, and then said nothing.
The next page waited for twice that time, which can be half the deadline.

**Cause.** The reader's rate was low because the log had been quiet, and any full page that beat it earned twice its own delay.

**Fix.** A page earns time only if it also has over twice the items that the reader has had since the trial began. Otherwise its endpoint is asked alone for a second.

**Tests.** `a_page_that_the_reader_has_long_had_earns_no_time_to_stall_it`, in each SDK.

**Cost.** A preferred liar that gives half a page during each trial keeps an honest endpoint from leading, if that needs over a second for a page.
A liar can still earn time with a burst that comes while the program is not reading. It keeps the lead only while it gives full pages, and until another wins a trial.
[877](877-time-is-earned-against-a-backlog.md) mends both.
