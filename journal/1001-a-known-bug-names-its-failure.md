# 1001. A known bug names its failure

**Problem.** `#[known_bug]` passed whenever its test panicked or returned an error. So 37 tests could have hidden a broken set-up or a new fork. A
review found both kinds: B3's test stayed green under a trial patch that broke its set-up, and one of T1's had never reached the fork that it was written for.

**What the tests really did.** Each was run with the mark switched off, and its failure read.

- T1's `a_validator_executes_no_false_blocks_however_long_it_hears_only_from_the_forgers` stopped at "record first". The simulator took any block that it had not seen before for
  the proposal of the node that stored it, and this one had been forged in a second world. It now counts a block as another's if its view has another leader
  *and* that leader's signature verifies. Every other block is judged as before. The test now ends with two entries at one position, which is T1.
- The same false alarm was how the planted bug `an_epoch_that_a_stranger_has_closed_is_followed` was caught, and why one passing test had the checker
  switched off. That test now runs with it.
- The others failed where they were meant to. Several said only `{report}`, or a bare number, so their checks got words.

**Options.**

| Option | Verdict |
|---|---|
| Match the line of the panic | It needs a global panic hook, misses returned errors, and breaks with every edit above it |
| Match a regular expression | Every crate with such a test would need the dependency, and no failure needed one |
| Match the kind of promise that broke | Only the simulator has kinds, and a set-up that times out breaks the same promise as most of the bugs |
| **Match words of the message**, as `should_panic` does | It works for panics and errors alike, and the mark tells a reader what goes wrong |

**Limits.** The words are only as good as their choice: a set-up that failed with the same sentence would still pass. Figures make poor words, since any change of
timing moves them. The marks of Y10, O11 and two of Y12's tests have nothing better to match. Python's N3 fails with either endpoint's last error, whichever came
later, so its mark accepts both. The first attempt named one, and failed on its next run.
