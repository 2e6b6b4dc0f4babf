# 995. The last fixes, attacked

The challenge's view held. The attack on paced accepting found a bug, [Z30](997-a-flood-of-handshakes.md), which has since been fixed. It is older than the pacing, which makes it worse.

## A challenge's view ([935](935-a-challenge-from-an-earlier-view.md))

A receiver keeps the highest view that a seat has named. But the sender may be killed before it has saved that view, and its next life may sit out only earlier ones.
A scenario got that far: a rolled-back validator had view 10 on record for a voter that sat out only through view 7, and that then completed a commit in view 9 with the forgotten vote.

It did not fork, because the rolled-back validator found its own signature in a certificate and signed no timeout. That seems general. The certificate that takes it into the view has an honest
signer in common with the quorum that reported to the sender. If that is anyone else, the sender sits out the view after all. If it is the validator itself, it learns that it was rolled back.
This is an argument, and is not in the model. The scenario passes as things are, and was not kept.

## Paced accepting ([906](906-everyone-dials-at-once.md))

One validator ran on two cores of a busy machine, in a release build, with TLS. A stranger dialled it for nine seconds, from at most nine addresses. Meanwhile forty callers from another address each connected and asked
for one answer, with 5 s for each step. These are the callers that failed, at fd2fe73b and with pacing.

| Dials a second | Each sends | Before | After |
|---|---|---|---|
| 10,000 | Nothing | 0 of 40 | 0 of 40 |
| 30,000 | Nothing | 1 of 40 | 0 of 40 |
| 3,000 | A ClientHello | 0 of 40 | 0 of 40 |
| 6,000 | A ClientHello | 8 of 40 | 5 of 40 |
| 10,000 | A ClientHello | 6 of 120 | 12 of 120 |
| 20,000 | A ClientHello | 8 of 80 | 27 of 80 |

So it takes the same flood to keep new callers waiting as it did. Far beyond that rate, pacing makes about three times as many fail. Open connections were not measured.
