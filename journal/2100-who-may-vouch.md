# 2100. An endpoint says whose it is, and two thirds of the committee stand in

**Problem.** [K214](bugs/K214-retired-members-stand-in.md) and [S422](bugs/S422-a-lapsed-credential-lowered-the-count.md) each let fewer forgers deceive a client than its profile suggests. `spec/handover/src/vouching.rs` models both.

| Option | Verdict |
|---|---|
| Over half of the stake stands in | It passes the test, and moves the bug by one unit of stake |
| Over two thirds | Of three equal banks, none could move while another had departed |
| Two thirds of the stake | It was built first. But a bank with 40% would then stop such clients for good, just by moving |
| **Two thirds of the stake, or half of it with two thirds of the seats** | Chosen. One move stops no client that it did not stop before. Forgers with half of the stake still succeed if they have most of the seats |
| An endpoint that still answers has not departed | A bank that moves may keep its old address up for a while |
| Leave out a listing that its endpoint denies in the same poll | A forger lists it while that endpoint is cut off, and the command remembers nothing between runs |
| Only an endpoint that has named the member departs | Nodes of the last release name nobody, so their clients would stop following them |
| **Save what each endpoint says, and let no other member unlist it** | Chosen. It has a file of its own, so `NAME.endpoints` keeps its format |

A wrong guess, in K214's first entry: that two thirds would gain nothing, since forgers have a quorum's keys already. Retired voting keys sign a history, but to vouch for it takes each member's present server and its TLS key.

The same file shows which endpoints have ever taken the credential, which is what S422 needs. So its name depends on the credential, and a new credential learns the owners again at its first poll.
