# 3102. The gateway's remainders

[2863](2863-remainders-with-no-marked-test.md) listed these.

## Callers that poll a sibling

With key files, each look-up of an unused key stopped its request. A probe that only asked would let a dead gateway's request pay after a 404, so the probes stay. The look-ups of one key now share them, and leave eight rounds after each, or two seconds at most.
Beside eight callers that polled without a pause, five orders were sent back 70 times without that. The test allows 12. The price is that a second look-up of an unused key waits for the gap. Several gateways that are all polled do not share a pace.

## A standby's first order

See [G903](bugs/G903-a-standby-calls-a-new-order-off.md).

## Races of the real code

Five flaws of the model were races between two steps, which no test of a process could stop between. A test can now run a gateway in its own process, with an external key that holds up a chosen signature. Each flaw was planted, and its test failed.

| Flaw | Test | With the flaw |
|---|---|---|
| `AsksOnce` | `races::a_request_that_runs_between_a_look_ups_question_and_its_fence_is_found` | 404 for a key that had paid |
| `LateFloor` | `races::a_fence_that_comes_after_a_look_ups_question_does_not_make_its_gateway_seem_alone` | The same |
| `LateSequence` | `races::an_order_whose_call_ends_while_it_waits_for_a_sequence_is_not_signed_after_a_404` | It paid after its 404 |
| `JournalLast` | `races::a_look_up_asks_the_ledger_nothing_before_it_has_read_the_journal` | It asked |
| `LatePosition` | `a_key_is_never_said_to_be_unused_through_a_position_that_has_its_record`, which races two threads | A used key seemed unused |
| A return's search does not wait for the fence | `a_forgotten_return_that_settles_just_before_the_fence_is_not_reported_as_rejected` | It was returned twice |

## Memory after a start

The rise of 40 MiB did not show again. A folder with a million payments stayed at 64 MiB for three seconds after its start, and with two million a statement added 1 MiB. Nothing was changed for it, and fjall still flushes a full journal that it finds at a start.

## The first second of an overload

[I904](bugs/I904-the-first-second-of-an-overload.md) stays open. The untried option starts from 1,024 calls and doubles with each round trip. By counting, a burst of 20,000 on a healthy network with receipts after 500 ms would then take over two seconds, or be refused. That costs the main job more than the bug does.
