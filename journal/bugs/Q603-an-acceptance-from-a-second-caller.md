# Q603. An acceptance that was called off settled when a second caller repeated it

**Found by** a tester of the gateway.

**How it showed.** Two callers had the same account. The pacs.002 of one got `ACSP` with `DS02`, and the same bytes from the other got `ACSC`.

**Cause.** An acceptance's key belongs to its caller.

**Fix.** A gateway with several callers first looks that key up for each of them. A shared key would have shown the outcome to callers without the account, and missed the keys of 02233261. A caller that has left the configuration is not looked up, and two that send it in the same instant still make two orders. Both are open as [A623](A623-an-acceptance-of-a-caller-that-left.md).

**Test.** `an_acceptance_that_was_called_off_stays_so_for_a_second_caller_too`.

**Cost.** With several callers, one look-up for each of them in every acceptance.
