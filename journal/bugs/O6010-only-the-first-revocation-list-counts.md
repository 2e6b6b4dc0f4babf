# O6010. Only the first revocation list of an issuer's name counts (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks P78.

**Harm.** Tier 2. A revoked client certificate goes on paying, and the gauge `settings_loaded` stays 1.

**Steps.**

1. Start a gateway with `client_authority`, `client_revocations` and a caller that has a `certificate_name`. Pay with its certificate.
2. Add the authority's next list, which revokes that certificate, after the first in the same file. Wait 4 s. A payment still gets 200.
3. Add a second authority with the same name, and put one empty list from each in the file. The callers of whichever list comes second fail the handshake.

**Control.** Let the new list replace the old, and give the second authority another name.

**Cause, by reading.** `read_authority` (gateway/src/tls.rs) passes the lists on in the file's order, and webpki takes the first whose issuer's name fits. It was also seen once that, while the lists' file is unreadable, taking an authority out has no effect.

**Proposed fix, not built.** Choose by the issuer's key and the highest number, or refuse a file with two lists of one name.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
