# 408. K28: the admin port took a token in the clear from any machine

**How it showed.** A look-up without a token was told to show one, wherever it came from, and the console then asked its user for it. The port has no TLS, and the token is good at the node's API too.

**Cause.** Only the documents said to use a tunnel.

**Fix.** Where tokens are needed, a look-up that does not come from a loopback address gets 403, with or without one. The console asks for a token only after a 401.

**Test.** `no_token_is_asked_for_or_taken_from_another_machine`.

**Cost.** A tunnel or a proxy must end on the node's machine, or within its container ([U16](413-u16-a-tunnel-to-the-ports-own-address.md)). The rest of the port is as before.
