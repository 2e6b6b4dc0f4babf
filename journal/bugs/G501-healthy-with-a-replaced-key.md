# G501. An idle gateway whose key was replaced was healthy

**Found by** a tester of the gateway, as a lead.

**How it showed.** `/health` said 200 until the next order.

**Cause.** Only a declined request told the gateway of its key.

**Fix.** It reads the client's key from the proof of its window, and `/health` fails while that is another or is revoked.

**Test.** `an_idle_gateway_is_unhealthy_while_its_key_is_replaced_or_revoked`.

**Cost.** One proved read a second.
