# 665. R10: the lab could not change a committee while most of its validators were not running

A consequence of the fix for [V8](360-enough-endpoints-must-vouch.md).

**How it showed.** In the run that first showed H2, one founder of four is killed and three newcomers are to join. The log went on committing, but no join, leave or close got an answer.

**Cause.** The client with which the lab speaks for governors and operators named every validator of the run, those yet to join included. Three of seven were up, and a client needs half.
The nodes and the SDK did as they should.

**Fix.** That client names the committee, and follows it, as the lab's paying clients do.

**Test.** `the_committee_is_changed_while_most_of_the_validators_that_the_events_name_are_not_running`.

**Cost.** A host that gathers, but offers no load, asks for checkpoints ten times a second.

The same rule stops a client after a disaster that took most of its endpoints. [The runbook](../docs/operate/disaster.md) now says to drop those.
