# 1041. A line that may be a label is read as one, or the file is refused

**The problem.** A byte order mark hid the first `endpoint:` line of a file of certificates, in Rust and Java. The certificates below it were then above the first label, where authorities go, so one bank could pass for
every endpoint that had no line. The mark was one case of a kind: whatever the parser did not recognise counted as a comment. So did `Endpoint:`, `endpiont:`, a missing colon, and a label glued to the end of another file.

| Option | Why not |
|---|---|
| Strip the mark | It cures one input |
| Allow nothing outside PEM but labels and `#` comments | It is the safest. But it refuses `openssl pkcs12`'s "Bag Attributes" and curl's bundle, which the first release took |
| Guess at misspellings by edit distance | It would be three copies of a guess |
| Keep authorities in a file of their own | It changes every profile that has both |
| **Refuse a line that has the word or a URL, and is no label** | Chosen. A label has two parts, and one slip spoils only one of them |

Bytes that are not ASCII are dropped first, which removes marks and invisible spaces anywhere. UTF-16 is refused, since a file that was joined from two may be partly in it. `sdk/files.json` has the cases, and all three SDKs run them.

A wrong first guess: refuse every line that begins with `endpoint`. Founding copies another bank's certificate line by line, and letters, spaces and `=` pass as Base64. That bank could then have had everyone's file refused.
So the line must also have a colon or a dot.

Two slips in one line, as in `endpiont a:1`, still pass for a comment. A label with a misspelt host is good for nobody, and the endpoint that was meant then counts as having no line.

## Found on the way

- **A credential with a byte order mark** did not begin with `epochal-credential-`, so it counted as a plain token, which is sent as it is. Each SDK now trims it first.
- **A passphrase file with a mark** encrypted the key under a passphrase that began with it. Stripping the mark would have locked that key for good, so it is tried as well.
- **Java and `_` in a name.** `java.net.URI`, gRPC's resolver and the JDK's check of host names each refuse it. An unresolved address for Netty to look up failed too. It took a resolver and an exact match of the name, 150 lines that only such names use.
- **Python after a fork.** Raising an error would have ended the hang, but a pre-forking server wants an answer. So the child connects again. It keeps its parent's sockets referenced, since closing them would unregister them from the epoll set that both share.
- **"Task exception was never retrieved".** `asyncio.shield` stops watching its inner task once the caller is cancelled, so a connection that failed just then was printed.
- **`CKA_ALWAYS_AUTHENTICATE` is still not supported.** It needs a login between `C_SignInit` and `C_Sign`. `cryptoki` 0.12.1 makes both in one call, and the project has no `unsafe` code. Signing in parts was not tried. Such a key is now refused by name when it is opened.
- **N3 is a limit, and no bug.** [360](360-enough-endpoints-must-vouch.md) shows that no rule serves a client with two endpoints. SECURITY.md states it, and a passing test holds both of its sides.
