# 164. G2: the exit status said the opposite of what the ledger did

**How it showed.** The command exited with 1 for a payment that had settled, if it could not save its position or print the receipt. It
exited with 0 for a refusal that went to a closed pipe. Killed before printing, it left no trace of the request.

**Cause.** Errors of saving and printing took the place of the result, and the request's file was deleted first.

**Fix.** Every command that sends ends in `NetworkArgs::settle`. Once that has a receipt, other failures are remarks, and the file is
deleted only after the receipt is printed. A conflict of checkpoints puts the receipt itself in doubt, and gives 4. Status 1 was also wrong
for a rerun that failed early, say for want of an endpoint. So `submit` gives 4 unless a receipt has decided, and so does any command whose
idempotency key has a stored request. That is judged in `main`, since a command can fail before it builds its request.

**Tests.** `exit_status.rs`.

**Cost.** A rerun may exit with 4 where it knows nothing, and the payment in fact was refused or called off.
