# A207. Three declining endpoints of ten stopped a client

**Found by** a tester of Byzantine faults. Python raised `Declined` at every try, although seven endpoints were sound.

**Cause.** Three refusals ended a call in all three clients, however many endpoints they had.

**Fix.** It takes three, and at least half as many as the client was given. Half of all the endpoints in use was rejected: with 100 seats, each lookup of a missing receipt would ask 50. So three listed members can still decline a call that a client's own few endpoints have failed.

**Test.** `a_minority_of_many_endpoints_cannot_decline_a_call`, in each SDK.

**Cost.** Nothing changes for up to six endpoints. With more, a declined call asks half of them.
