# G219. A site that was cut off said that a final payment did not exist

**Found by** a tester of the gateway.

**How it showed.** The gateway and its first node lost the other three. A search that began after a payment was final got 200 and no events.

**Cause.** `Feed::ask_all` gave up in silence, and its caller took that for being up to date. A node that is cut off serves for five seconds more.

**Fix.** `ask_all` says whether half of the profile's endpoints answered, which is the rule by which the client believes anything. Otherwise whatever claims to be complete gets 503, and so do a receipt's 404 and `/health`. A profile with one endpoint still rests on that node's own gate.

**Test.** `a_site_that_is_cut_off_does_not_say_that_a_payment_does_not_exist`.
