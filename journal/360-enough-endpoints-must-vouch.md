# 360. V8: retired keys were believed while the honest endpoints were paused

What [165](165-a-poll-waits-for-most.md) left of G5.

**How it showed.** Two of three endpoints were paused, and the command printed the third's forged balance after three seconds. So did each SDK, also if the
honest ones answered that they had not caught up. With over seven endpoints, a minority could be most of those asked. In Rust, the poll of another client, with other endpoints, counted too.

**Cause.** A poll counted once it had ended, whoever had answered.

**Fix.** In all three SDKs, *enough* endpoints must vouch for an answer: half of them, and two at least unless there is only one. Those that reject the token are left out.
A poll counts only if it asked all, and enough had caught up. During a halt none has, so a receipt or a page of the log is also believed if enough endpoints hold the log that
its ledger head certifies. Each shows that with the last entry and the hashes before it. An honest node's log is true even if it has missed a close.

**Tests.** `unheard.rs`, `distant.rs`, `test_slow_honest.py` and `DistantTest`. Four older tests gave a client two endpoints of which one was dead or false. Three now have a third,
and the runbooks' profile names one.

**Cost.** Availability. **With two endpoints, both must answer**, and otherwise half. The profile that `join` writes has two, so `--endpoint` must name one while the other is down.
A client with over seven asks them all at its start, and every 15 s. In a halt, each receipt costs a call to every endpoint.

**What cannot be done** (N3). A forger with a silent honest endpoint looks exactly like an honest endpoint with a silent forger, so no rule serves a client with two in both cases.
A client is still deceived if half of the endpoints that take its token are forgers, its only one included, or within 30 s of a close.
Nor does time tell them apart, since an epoch can be closed at any moment. `test_one_of_two_endpoints_cannot_stop_a_client` is expected to fail, and
`retired_keys_prove_nothing_while_only_their_holder_answers` is its other side.
