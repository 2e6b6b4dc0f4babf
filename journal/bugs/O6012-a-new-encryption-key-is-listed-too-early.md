# O6012. The guide lists a new encryption key before any gateway has loaded it (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks P74.

**Harm.** Tier 3. A webhook gets a payment without its details, and is never sent it again. The details can be read after the restart, and `/health` passes meanwhile.

**Steps.**

1. Run a bank with `bank run` and a webhook. Replace its encryption key as the guide to deploying says, and stop after the signing, before the restart.
2. Pay the bank with `--details`. The webhook gets `details_error`.
3. Restart. The payment is not posted again.

**Control.** Restart before the signing.

**Cause, by reading.** `bank` lists the key that is in `keys`, and a running gateway does not load its decryption keys again.

**Proposed fix, not built.** Load those keys with the other settings, and list a key only once it is loaded.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
