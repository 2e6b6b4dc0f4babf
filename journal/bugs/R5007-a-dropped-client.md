# R5007. A dropped Python client leaked a thread

**Found by** a tester who tried other projects' bug reports.

**Cause.** Only `close` stopped the blocking client's event loop, so about the 337th dropped client ran out of descriptors.

**Fix.** A finalizer stops the loop, and its thread closes it. It costs nothing.

**Test.** `test_a_client_that_is_dropped_leaves_no_thread`.
