# 159. D11: a truncated signing record was taken for the one before it

**How it showed.** With `keys/record` cut to 4 KiB, the node kept its voting key with a record that was one write old.

**Cause.** The file has two pairs of slots, and the newest intact one counted, whatever the file's length.

**Fix.** Every save writes beyond the first two slots, and those hold one copy of each of the last two versions. So a file that reaches beyond them has lost no version to its length, and one that does not holds no value.
It is erased when it is opened, so that its remains cannot count later. The node then has lost its key, and observes until a roll call.

**Test.** `a_truncated_record_does_not_bring_back_an_earlier_one`.

**Cost.** None. The format is the same.
