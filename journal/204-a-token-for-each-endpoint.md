# 204. B4: one bank could use another's token everywhere

Also B11: one bank's certificate passed at another's endpoint.

**How it showed.** Four banks were founded by the runbook. One recorded a call that another's client made to it, and sent those bytes to the other
three. It took every connection that the credential may have, at the victim's own node too, and the victim's next payment failed. With a
certificate that also named the victim's host, and diverted traffic, it passed for the victim's API.

**Cause.** A profile had one bearer token and one list of certificates for all its endpoints.

**Fix.** A credential is an Ed25519 key, and a token is its signature over the endpoint's host and port. A node takes only a token for a name in
its own config. `banks.pem` says whose each certificate is, and two founders' files or invitations that name one address with different certificates are refused.
[The API](../docs/reference/api.md#getting-in) has the formats. The command and all three SDKs follow them.

| Option | |
|---|---|
| A secret for each pair of banks, derived from one | A founder publishes its file before it knows the others, so founding would take another round |
| Sign the node key | It changes when it is rotated, and a profile would need one for each endpoint |
| Sign the TLS session | Python's and Java's libraries do not offer it, and it fails behind a proxy |
| **Sign the address** | Chosen. Files that banks exchange keep their form |

A plain token remains, for a tool that calls one node. The SDKs send it to their first endpoint only.

**Tests.** `onboarding.rs` founds four banks, and has one replay what it heard and show its certificate at another's address. `node/tests/node/auth.rs`,
`cli/src/contact.rs`, `test_tls.py` and `TlsTest` have the parts.

**Cost.** A credential's file, its digest and `banks.pem` have new forms, and `curl` needs `epochal token`. A node must be told every name by which
it is called. It verifies one signature when a credential's token changes, and otherwise hashes twice for a call where it hashed once.
