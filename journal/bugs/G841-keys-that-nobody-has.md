# G841. Keys that nobody has

**Found by** the design of [key books](../2781-key-books.md).

**Cause.** A book keeps only the count and the digest of a client's older keys. The log has the keys themselves, unless their entries are waived or are of an earlier network. If every key file, store and export that has them is lost too, nothing can tell whether a new key is one of them.

**It is a proved limit.** Take two histories that differ in just one such key. A state of bounded size is the same for some such pair, short of a digest that can be checked only against all the keys. An order under that key must be paid in one and not in the other, so the gateway must stop or risk paying twice.

It stops, and says how many keys it lacks. Only the operator can give them up, with a code that stands for just that gap. A bank that wants no such choice stays on permanent tags.

**Test.** `a_gateway_goes_on_after_an_export_though_no_copy_has_its_keys` in `gateway::key_files` is expected to fail.
