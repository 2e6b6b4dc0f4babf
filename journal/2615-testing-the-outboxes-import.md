# Testing the outboxes' import

A tester ran the real binaries of 02233261 and 486dc0ef against [the import](2510-import-old-keys-once.md), on networks of one validator.

## What held

- Keys that were paid, refused, late, voided or waiting, holds, acceptances and a return each had one outcome in every folder, through the moves from protocol version 2 to 3 and 4.
- Three payrolls that the old releases had half sent were finished from a new folder, and each row was paid once.
- An import of 6,006 keys ended beside live traffic, after a rotation of the client's key, a held lock and five kills of two runs at once. A sample of 300 keys then gave their first receipts.
- A credential that only pays can import. That now has a test.
- No key paid again through four exports in a row, which three releases made.

## What broke

The import had been tried only for a client. So it never ended for an operator ([S721](bugs/S721-an-operators-import-never-ended.md)), and no bank could enrol ([S722](bugs/S722-no-bank-could-enrol.md)).
One key paid twice ([S723](bugs/S723-a-stored-request-did-not-wait.md)), and one receipt invited a second payment ([S724](bugs/S724-an-imports-refusal-passed-for-the-payments.md)).
[S725](bugs/S725-a-held-lock-had-a-files-reason.md) and [S726](bugs/S726-a-void-after-the-import.md) are smaller.

After an import, 486dc0ef takes the import's request for the key's order, and exits 1 with `idempotency_key_reused` for a key that has paid. That release cannot be changed, so the step now says to upgrade every host first.

## Could the import notice a folder that was left out?

That would narrow [S702](bugs/S702-an-old-key-in-no-imported-outbox.md). It was not built.

| Rule | Verdict |
|---|---|
| Refuse while any used sequence is in no given folder | Payments with no key, proofs, voids and the question of each refused call are all such. Nearly every client would have to override it, so it would guard nothing |
| Read those receipts, and refuse for one that has a nonce and no tag | It finds the keys that 486dc0ef used under version 2, and none of 02233261. It must read the client's whole past once, and cannot tell a folder that was left out from files that were deleted on purpose |

## The changed tests

The tester read every change to the tests of keys and payrolls since 486dc0ef. S315, S319, S447, S450, S501, S504 and S622 each have a test of their refusal or their step.
The command's refusal to `submit` an old keyed file before the import (S441) had lost its test, which is restored. The other tests that were deleted were of the search.
