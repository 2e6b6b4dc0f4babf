# 413. U16: the console's look-ups could not be had through a tunnel

A fault in the fix for [K28](408-k28-tokens-on-the-admin-port.md).

**How it showed.** `admin_listen` named the machine's address on an operators' network, as it must for Prometheus. A look-up from the machine itself got 403, and was told to come through a tunnel that ends there.

**Cause.** Only loopback addresses counted as this machine. Such a port does not listen on one, and a connection to it from the same machine comes from the port's own address.

**Fix.** A connection that comes from the address to which it goes counts too.

**Test.** `no_token_is_asked_for_or_taken_from_another_machine`. On a real node, that address now gets 401 without a token and 200 with one, and another address 403.

**Cost.** None.
