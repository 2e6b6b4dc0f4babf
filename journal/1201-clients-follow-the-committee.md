# 1201. Clients follow the committee

**Problem.** A bank's payments stopped while the network was healthy. Of the four founders in its profile one had left, one had moved and one was down, so too few endpoints could vouch
([360](360-enough-endpoints-must-vouch.md)), and it never learned of the bank that had joined. Each credential also had to be listed at each bank by hand. The ledger now lists endpoints and credentials. What remained was how far to believe a
list that any member can write to, and that retired keys can forge.

## A member lists another's address

A token named `host:port`. So a member that lists an honest bank's address, with its own certificate or with `http`, and can tap that traffic, is handed a token that is good at the honest bank.

| Option | Verdict |
|---|---|
| Drop an address that two members list | Each Byzantine member can then strike out four honest endpoints |
| The first to list it keeps it | The liar lists it before the bank moves there. Nor do aliases and observers, which nobody lists, get any protection |
| **Sign the token for the member, not the address** | Chosen. Whatever a member lists, it gets a token for its own nodes. No rule about contested addresses is needed |

For the same reason a client never drops an endpoint of its profile. It cannot tell whose that is, since a liar can list it and then unlist it. The price is that a profile whose endpoints drop packets waits 3 s for them in each poll, which every
run of the command pays. A refused connection costs nothing.

## Who vouches

| Option | Verdict |
|---|---|
| Half of one list, the profile's and the committee's together | Departed founders stay in the denominator, and a member with four endpoints has four votes |
| Half of the listed endpoints that take the token | With a credential that only one node's config lists, the honest members reject it, and a liar vouches alone |
| **The profile as before, and failing that members with half of the stake** | Chosen. While the profile works, nothing changes, and the committee is not polled |

That does not yet mend the case above if the profile was not used between the changes. One endpoint of four then says that everyone has gone elsewhere, which is just what a forger with retired keys would say. It can forge a directory that lists itself under every
member's name, so asking the new addresses shows nothing.

| Whose word to take | Verdict |
|---|---|
| Nobody's | Safe, and the bank stays stopped |
| Any endpoint's | Any one of the profile's banks could deceive a client that reaches no other |
| Moved nodes prove their old node keys | A new handshake in three SDKs, and it does nothing for banks that left |
| **The first endpoint's, after all that are known have been asked** | Chosen. It is the client's own bank, whose operator can already replace the client's key |

This widens one limit, which SECURITY.md states: with both halves of retired keys, a client's first endpoint can deceive it while it reaches no honest node. Before, it stopped.

## Credentials

A node gave each credential a reserved part of its connections and memory, and a turn. A member may list 256, so another member's now share one part. A key that several members list has the part of that set of members, or a liar could copy an honest key into the part that it
then uses up. Founding no longer writes the other founders into `config.toml`, since such a line would outlive a revocation on the ledger. A key with only the role `Pay` is refused, because the API cannot confine it yet.

## When to read the directory

Reading it only after a close would miss a move, which takes effect at once. So it follows each poll of all, and one page shows whether anything has changed. The poll waits up to a second for it, since the command ends after one call and would otherwise never keep it.
