# 1393. A reader saw an event before its index

**How it showed.** Two of about 30 runs of `bench/iso20022` stopped. In the one whose error was kept, the payee had been given `withheld` for a good payment, whose hold is then rejected. No money is lost by that. No test with kills had shown it.

**Cause.** The inbox looks a hold up by its reference, to see whether it is the first. It found none, and took that for "not the first". An event and its index are one batch, but a plain `get` or `range` of fjall reads at the highest sequence number, and so sees a batch's rows appear one by one.
The same gap could have dropped a pacs.002, or given it an old status.

**Fix.** The writer takes a snapshot after each commit of events, and readers use that. A reader's own snapshot would not do: a flush that ends during a commit raises the visible sequence number past the batch. The inbox also takes a missing row for no answer, and never for a verdict.

**Test.** `whoever_sees_an_event_sees_the_rest_of_its_commit` failed three times of three before. Afterwards, 360,000 payments went through the benchmark without a fault, at no cost that it could show.
