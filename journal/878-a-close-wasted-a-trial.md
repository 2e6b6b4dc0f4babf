# 878. V73: a close let a page of one entry overtake a slow endpoint

What the fix for [V43](600-a-reader-tries-another-endpoint.md) left, and why its first test failed now and then on a network with closes.

**How it showed.** An honest endpoint made its page, and the client heard of a close before the page came. The client then returned a liar's page of one entry, where there were twenty.

**Cause.** The close had retired the page's proof, and a trial was one attempt.

**Fix.** A trial, or a call to the endpoint that leads, is made once more if its answer is out of step with the client's checkpoints. That is so in all three SDKs.

**Tests.** `a_close_that_retires_the_proof_of_a_slow_page_does_not_let_one_entry_overtake_it`, in Rust and Java. Python's `test_pages_of_one_entry_keep_no_follower_behind_if_a_close_retires_the_slow_pages_proof` holds a page through a close of real validators.

**Cost.** A liar can make a trial last 30 s in place of 15. A reader still waits for half its deadline at most, which by default is 15 s.
