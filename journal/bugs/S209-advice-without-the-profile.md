# S209. The advised `submit` said to sign a settled payment again

**Found by** a tester of the command and the SDKs.

**How it showed.** The advice left out `--profile`, so the request went to another network, which answered with its own receipt for that sequence.

**Cause.** The advice named only the file, and nothing checked for which network a request was signed.

**Fix.** The advice repeats the options that named the network, quoted for a shell. Every SDK gives `Declined` when a request that lost its sequence is not signed for its network.

**Test.** `test_the_advice_to_resend_works_as_it_is_printed` in `sdk/faults/test_doubt.py`. The SDKs have `test_a_request_of_another_network_is_not_said_to_have_lost_its_sequence`.

**Cost.** None.
