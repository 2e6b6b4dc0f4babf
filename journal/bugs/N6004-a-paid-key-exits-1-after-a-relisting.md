# N6004. A paid key exits 1 on a second host (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks P128.

**Harm.** Tier 1. Exit status 1 says that nothing was paid, so it invites a second payment under a new key.

**Steps.**

1. Start two banks. On one host, pay B's BIC 100.00 with `transfer` under an idempotency key.
2. B lists another account, with `member set-settlement-accounts`.
3. On a second host, which has the same client key and its own outbox, start the same command. Kill it as soon as its outbox has a file `reserved`. A run with `--sign-to` does the same as the kill.
4. Run it there again. It exits 1, and says that the key was already used for another operation.

**Control.** Leave out step 3. The command then exits 4, as documented.

**Cause, by reading.** `Lookup::new` (cli/src/payee.rs) clears `MAY_DIFFER` whenever the outbox has a request, even this host's own, which is not the key's first. So doubt.rs does not give `Relisted`.

**Proposed fix, not built.** Clear that doubt only if the stored request is the one that the ledger has under the key.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
