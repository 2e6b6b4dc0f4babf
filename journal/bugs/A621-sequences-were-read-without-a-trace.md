# A621. Another bank's sequences were read without a trace

**Found by** a tester of the core.

**How it showed.** A credential that reads all called `GetSequence` for another bank's client, and learned how many requests it had made. The access log had no line for that.

**Cause.** The node checked that call as it checks a submission, which it never logs.

**Fix.** It is a read like any other, and is logged as `sequence`. A credential that only pays may still make it for its own client.

**Test.** `the_access_log_has_a_read_of_another_banks_sequences`.

**Cost.** Each sender that is asked about counts towards the 256 reads that are listed in a minute. A search of a range of receipts reads the sequences too, and so has two lines.
