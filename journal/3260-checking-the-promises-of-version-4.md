# 3260. Checking the promises of protocol version 4 from outside

**Problem.** The outside checker knew nothing of a leader that stays, the new rule of vouching, the new index, the ledger's tags or the scheme's limits.
A tester who wrote none of the product extended it from the documents, and ran it on the nodes, the cosigners and the SDKs. The tester read the product's code only afterwards, to mend what had failed.

**It found one wrong answer,** [P1101](bugs/P1101-a-restarted-node-denied-a-close.md), which is fixed. No run lost an entry or paid a key twice.

## Did a promise become weaker?

The list of promises, SECURITY.md and the guides were compared with those of 486dc0ef.

| Change | Verdict |
|---|---|
| A committee that has just retired can deceive a client in more cases (K214) | Chosen, as the price of the new rule of vouching |
| A leader stays for a minute, and any member can cut every term to 2 s | Chosen |
| A gateway sends an order "that got 202", where it was one that it had stored (P160) | Chosen, since an order is no longer stored before it is sent |
| A leader could leave out a slow validator's requests for a whole term | Not chosen. [3220](3220-liars-among-150.md) narrowed it, and the rest is R1101 |

P174 to P187 number the new promises.

## What was added, and what it showed

Unless it says otherwise, a figure is from one run with seed 1, on the release build of 1bd784cf. The machine had 32 cores and a load of 60 to 240.

| Promise | Checked by | Result | Seen to fail |
|---|---|---|---|
| P176, a leader stays and a failed one goes | `leaders`: nine kinds of failure, under about 1,400 requests a second | Receipts stopped for 453 ms at most. With a term of 4 s, the longest view took 4,078 ms | With a term of 0, and three plants |
| P90, the read gate | "open gate", now in every script | A leader that was cut off was 4.7 s behind at most | A plant |
| P174, linearizable reads | Every script | About 1,000 in a run, and none lacked anything | A plant |
| P177, lying leaders | `lab-leaders`: two of seven censor, backdate and object | With the machine to itself, the longest wait was 1.2 s, and block time was 2.5 s behind at most | At a load of 185, and two plants |
| P175 and P133, vouching | `vouching`: three of four endpoints are down through closes | With them killed, the command's calls took under 0.8 s. With them paused they took up to 6.3 s. In a later run Python and Java went on too. A new client believed nothing | With `--endpoint`, and a plant |
| P183, the index | `index`: eight kinds of loss, with pruning | Every page was the model's. The slowest reading of whole statements after a loss took 4.6 s | Six plants |
| P178 and P179, keys | `scheme`: tags, questions, calls off and a key book, in storms | Every outcome was the model's | Five plants |
| P170 and P180, the scheme | The same, while the limits change | Every outcome was the model's | Six plants |

The model of tags, key books and the scheme was written from the ledger's page alone, and agreed with the product at its first run.

## The older scripts

Of the 69 older scripts, 58 were run once on that build or on a later one. These did not pass:

| Script | Cause |
|---|---|
| `pay-role`, `epoch-end` | P1101, twice and 192 times. `epoch-end` passes with the fix |
| `banks` | The model lacked capped accounts. With those, the same record passes |
| `standbys` | A home's profile now names four banks, and three of them had moved before its first use. That is K215. The script now names the home's own endpoint, and passes. The command's error said only that a sequence had no entry yet, which hides the cause and was not mended |
| `lab-rekeying`, `lab-settlement` | Limits of time alone, at a load of about 200 |

**`outsider brief` on the crowded machine.** With a build that has no link-time optimisation, at a load of 200, six of its nine scripts missed limits of time, and none broke another rule. Most were calls that a node holds for 5 s and answered after 6 to 8.
The checker itself got no processor for up to a fifth of a run. Three of the six were then run together on eight cores that they had to themselves, and passed in 104 s.

It was repeated with the last changes to objections and to state sync, at a load of 90 to 210, and took 6.5 minutes. Seven scripts passed, and two missed limits of time:

- In `lab-leaders` a transfer waited for 16.8 s. With eight cores for three runs, seeds 1 and 2 passed, and the longest waits were 2.5 and 2.3 s.
- In `leaders` no leader stayed for 5 s in the first 10, since nodes objected that their requests were late. That happened in four of twelve runs that day, with three different builds, and also when the run had priority.
  Every link passes through the checker's own process, and the machine was never quiet, so we could not tell whether nodes object too readily. P176 allows objections. **So the script was changed:** it still needs a view of 5 s, but waits up to a minute for one. That was [taken back](3203-the-last-check.md).

## The reproductions of earlier bugs

Of the 158 bugs that were known at 02233261, 86 passed at once, and 10 have no script. The others:

| Bugs | Why |
|---|---|
| 27 | They are still in the known issues. The scripts of K215, K216 and K218 show their bugs. Those of K209, K212 and L210 no longer do, since those bugs have become narrower |
| 24, of the SDKs and of credentials | The scripts imported parts of the Python SDK that are now native, or built the Java SDK without its library. Adapted copies pass |
| 10 | They relied on what has changed on purpose, such as a 409 for a like payment, an order that is stored before it is sent, or a lock between gateways. Adapted copies pass, though that of E202 no longer makes the store change its journal |
| D203 | Its script needs the first release's program, as does that of K208. Neither was run |

Of 23 reproductions of the faults that were found at 486dc0ef, 17 passed at once. Three more passed with their load program, or with the machine to themselves. The last three:

- **The value date** now follows the ledger's business day. The script passes once the network has a cut-off in the bank's zone.
- **The archive moves its first two segments at 32 MB/s,** and the script wants 42. It was 43 before [D903](bugs/D903-a-narrow-link-archived-nothing.md) made the first reads smaller. Six segments went up at 71 MB/s, so a backlog does clear. This is a miss, and was left.
- **A snapshot that is held in PostgreSQL still slows a gateway.** In two minutes the blocks read for each order rose from 15 to 54 in one run and to 31 in another, while a control stayed at 13. The script allows three times, so it failed once. This was left too.

## Wrong guesses

- The first run of `vouching` got no receipt at all, and its error said that only 2% of the stake vouched. The script had given the command `--endpoint`, with which it asks no other node. The error now says that.
- P1101 looked as if it could be mended by asking whether the node is closing. A node with an empty disk cannot know.

## Not checked

The SDK for Node.js, indirect participants, cut-offs in a time zone, keys through an export, and large committees. The scripts that were not run are `chaos`, whose storms `scheme` has, `every-disk`, `hasty-disks`, `lab-overload`, `long-cut`, `long-pauses`, `many`, `overload`, `public-archives`, `queues` and `spare-absentees`.
