# E203. An order that got 202 was dropped unpaid

**Found by.** A tester who followed others' leads.

**How it showed.** While it waited, the command made a like payment to another payee. The order then read as 404.

**Cause.** The command's payment put the order in doubt, and an order in doubt lost its key, even in the sweep.

**Fix.** A tagged order is never in doubt once it is stored. A pending order of 02233261 can be, and is then kept, named in the gateway's log, and answered with 409.

**Test.** `gateway::forgetting::an_order_that_waited_beside_the_commands_like_payment_gets_an_outcome_which_a_backup_cannot_change`, and
`gateway::untagged::an_old_pending_order_that_may_have_been_called_off_is_kept_and_waits_for_its_callers_word`.

**Cost.** Nothing beyond the tags.
