# S701. A keyed command exited 1 while another run might be paying its key

**Found by** the outside check, once, when two commands were given one key on a busy machine.

**How it showed.** One exited 1 with "another program holds its lock". A script may take that status as leave to pay under a new key.

**Cause.** The command called a keyed failure unknown only if its own folder had the key, or the network had not answered. But a key may be paid by the holder of the lock, or by another host. The same held for an outbox that cannot be written, a signing key that cannot be opened, the lock of the payrolls, and a payroll whose funds another host had just spent. Java gave a bare `IOException` for a held lock.

**Fix.** Under a key, status 1 is now only for a fault in the order itself, or for an answer about the key. A payroll is unknown while it cannot take a lock, and asks the ledger again before it reports too little money. Java's held lock is an `OutcomeUnknownException`, as Python's was.

**Test.** In `sdk/faults`, the four that name S701. The second question of a payroll has no test.
