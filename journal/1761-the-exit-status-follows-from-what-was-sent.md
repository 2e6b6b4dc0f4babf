# 1761. The exit status follows from what was sent

**Problem.** Status 1 tells a script that it may pay again. It was the default, and each place that could fail after a request had left had to remember to say otherwise. Four places had forgotten (S202, A205, A208, E212).

Wrapping those four would have left the default wrong. A value that is passed to every sender would have changed the signature of every command. So `sent.rs` keeps one record for the process, which is written before anything leaves, and `doubt.rs` holds each error against it and against the outbox.
That replaced the wrappers in `Session::close`, `submit` and the payroll.

Two statuses changed beyond the bugs. A command of several steps that fails between two exits 4. So does a keyed command that cannot reach the network, because its outbox may have lost the key ([1760](1760-an-outbox-reads-its-keys-from-the-log.md)).

One exception stays. A return that is turned down for good exits 1 even if its proof has settled, since a proof moves nothing, and status 4 would only ask for a rerun that is turned down again.
