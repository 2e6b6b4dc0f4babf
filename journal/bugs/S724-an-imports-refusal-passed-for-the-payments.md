# S724. An import's refusal passed for the payment's

**Found by** a tester of the outboxes' import.

**Cause.** After an export, an imported key's error names the import's sequence in the old log. That receipt read "rejects hold 4611686018427387905, refused", and the runbook says to pay anew what is unpaid.

**Fix.** The error says to follow an import's request, and the command shows such a request as an import, with the sequence that it names.

**Test.** `test_an_imports_refusal_does_not_pass_for_the_payments` and `test_no_old_key_pays_again_after_an_export`, in `sdk/faults`.
