# S723. A stored request paid its key again before the import

**Found by** a tester of the outboxes' import.

**Cause.** The command, Rust and Java sent any stored request that had a tag, although the ledger might lack its key. 486dc0ef leaves such a request in a folder, and another folder may have paid the key with no tag. Python waited.

**Fix.** A request that has no entry is sent only from a folder that is ready. `submit` of a file has no outbox, and still sends a tagged request at once.

**Test.** `test_a_stored_request_with_a_tag_waits_for_the_import_too`, in `sdk/faults`.
