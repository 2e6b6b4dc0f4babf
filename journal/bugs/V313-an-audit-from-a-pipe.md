# V313. The audit cannot read its log from a pipe

**Found by** a tester of the later fixes.

**How it showed.** It said that a sound export was none, and hung on a named pipe. 02233261 read both.

**Cause.** The fix of U307 opens the log twice.

**Fix.** The audit reads once. It holds back the first items until one shows whose log it is.

**Test.** `an_audit_reads_its_log_from_a_pipe`.

**Cost.** None.
