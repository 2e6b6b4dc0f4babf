# G505. Events stopped at a netted payment whose `Queue` entry was waived

**Found by** a tester of the gateway, as a lead.

**How it showed.** A gateway on a new store gave no event from there on.

**Cause.** The event's reason and details are in that entry, and the copier waited for it.

**Fix.** If no endpoint gives the entry and a node says that it is waived, the event goes without them. The movement itself is proved either way.

**Test.** `events_go_on_past_a_netted_payment_whose_queuing_was_waived`.

**Cost.** Each eight such events wait up to ten seconds. No proof shows a waiver, so a liar that is the only endpoint to answer for that long could strip those details.
