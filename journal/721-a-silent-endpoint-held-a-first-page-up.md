# 721. V61: one silent endpoint held a first page of the log up for 15 s

A break of the fix for [V43](600-a-reader-tries-another-endpoint.md).

**How it showed.** An honest endpoint gave a scant first page, as it does where a file of the log ends. The reader's trial went to a paused endpoint, and it waited 15 s with a true page in hand.

**Cause.** The trial asked one endpoint, at random.

**Fix.** A trial for which the reader waits asks three others at once, and ends with the first verified page. If one endpoint of three or more is faulty, that is as soon as an honest one answers.

**Tests.** `one_silent_endpoint_does_not_hold_a_scant_first_page_up`, in each SDK.

**Cost.** Up to two more calls for such a page. Two liars together can make a first page short. With only two endpoints the wait remains, since a silent liar looks like a slow honest
endpoint; [both must answer](360-enough-endpoints-must-vouch.md) anyway.
