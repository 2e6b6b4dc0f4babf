# K5023. The length of long sealed details showed what they say

**Found by** a reader of the known issues, and shown by a tester of ISO 20022. A right guess at an IBAN in the remittance text gave a seal that was 14 bytes shorter.

**Cause.** A transaction of over 4,096 bytes was compressed with gzip, and sealed at that length.

**Fix.** It is filled up to just 4,096 bytes, with a comment in the gzip header. Every reader passes over that, so gateways of earlier releases read it too. [Padding to blocks](../2800-what-shorter-seals-show.md) had been shown not to help. Codes for the markup alone would refuse transactions that the guide allows.

**Cost.** Each such transaction takes 4,096 bytes in the log, and is compressed twice. Shorter ones are as they were.

**What stays.** A transaction that does not compress to 4,096 bytes is refused, and its payee can see that no payment came. So a payee that can put several thousand bytes of its own into a payment, and have it sent many times, can still test guesses at that edge.

**Test.** `the_length_of_a_long_transaction_does_not_show_whether_one_value_repeats_another`, in `crates/iso20022/tests/messages.rs`.
