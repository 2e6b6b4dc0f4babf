# 201. F1: a stranger's 22 MiB made a node hold 1.8 GB

**How it showed.** 200 connections with no token and no TLS each sent 256 calls of 450 headers, at one byte for a header.

**Cause.** A parsed header takes eighty bytes, each refused request lived on in a task, and nothing bounded what a stranger could send in its ten seconds.

**Fix.** Until it shows a credential, a connection is read 512 bytes at a turn and 8 KiB in all (`runtime/probation.rs`). Its first refusal is sent with no task, nothing more
is read, and it is closed. A credential is charged 96 bytes for each header. This is also the cure for [F14](223-one-deadline-for-a-page.md).

**Test.** `a_stranger_gets_one_refusal_and_a_few_kilobytes`, with and without TLS.

**Cost.** The headers of a connection's first call must fit in 8 KiB. A caller with a wrong token connects again for each try.
