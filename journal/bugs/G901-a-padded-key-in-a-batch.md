# G901. A key with spaces or quotes around it paid once in a header and again in a batch (fixed)

**Found by** the tester of [key books and batches](../2905-trying-to-make-a-key-pay-twice.md). No release had it.

**How it showed.** A caller whose keys are padded to a fixed width, such as `INV17   `, paid one in a single call and repeated it in a batch, as the guide allows. It was paid twice. A `DELETE` of that text answered that nothing would ever be carried out.

**Cause.** HTTP drops the spaces around a header's value, and the gateway drops its quotes. A batch and a `DELETE` took the text as it stood.

**Fix.** Both refuse such a key with 400. To drop the spaces there too would be wrong for a caller that quotes its headers, since quotes keep them. A look-up still takes its key as it stands, as it does in 486dc0ef.

**Test.** `a_key_that_a_header_reads_as_another_does_not_pay_again_in_a_batch`.
