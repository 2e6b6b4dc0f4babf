# O6007. An old copy of `keys` gave a stolen key the bank's settlement account (fixed)

**Found by** a tester of the operator's tools. It broke P33 and P186, and was never released.

**How it showed.** A founder's `client.key` was stolen, revoked and replaced by the runbook. Later a gateway was set up on a new machine, from the backup of `keys`. `bank apply --operator-key` registered the stolen key as a new client, and listed an account of its as the bank's. The stolen key then spent a payment to the bank's BIC.

**Cause.** When no client had the gateway's key, `bank` took that for a first set-up. Its only guard searched the operator's last 64 requests for the key's registration, and a founder's client has none. It is the mistake of D1053 and M1103 again, for the key that pays.

**Fix.** The ledger forgets a client's earlier keys, so nothing can tell a revoked key from a new one. `bank` now registers a client only for a bank that has none: no listed account, and no client from the genesis. Otherwise it stops, and names the command by which the operator can register the key on purpose.

**Test.** `a_gateway_with_another_client_key_gets_the_settlement_account_only_on_the_operators_word`. The tester's script showed the bug before the fix, and passes now.
