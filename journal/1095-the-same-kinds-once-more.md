# 1095. Wrong sums and leaks of the same kinds, sought by a second reader

**Problem.** The fixes of [1040](1040-a-renewal-fences-off-every-program.md) to [1062](1062-statements-on-a-new-node.md) had been tested only by their authors. Someone else read them, and tried them with
other inputs. Half of the faults that were fixed lay in an exception, made so that something would go on working.

## Fixed

Each has a test that failed before its fix.

| What happened | Cause | Now |
|---|---|---|
| A founder's `--amount 100` paid 1.00 EUR | `genesis install` wrote `minor_units = true` if genesis listed no currency | It never writes that |
| An opening balance of `100` became 1.00 EUR | A whole number passed in a currency that genesis did not list | `genesis assemble` refuses it. Later readers have the digest, and still take it |
| Of a file with semicolons and a file with commas, joined, only the second's rows were paid, with no remark | Commas won if *any* row was a header at commas. Each row above that was then one or two cells, and so a title | The first header gives the delimiter. A title must not be a row of data at another delimiter |
| The node's own archive at another provider was sent the environment's session token, or that of its role at Amazon | It was lent them whenever the environment named no endpoint, which is just how Amazon's are given | It is refused, and the message names the setting that says whose they are |
| A public archive at another provider was sent the environment's key for SSE-C | It was lent a lasting key, and every other setting came with that. The test tried only a reader | Another provider is lent only the key that signs |
| A Rust program that changed its folder returned a forged receipt after `trust renew` | It kept the trust file's relative path, and a missing record means that there was no renewal. Python and Java made the path absolute | Rust does too |
| S55: a program that named its trust file through a symbolic link returned a forged receipt after `trust renew` | The record, the locks and the position were beside whichever name was given, and a save renamed over the link | The command and the three SDKs resolve the link where they take the path |

**An unlisted currency is as much in doubt as any.** [1050](1050-an-amount-means-one-sum.md) says so for payments, and then excepts the founders. The ledger gives such a currency two decimals, prints `1.00` and takes `2.50`.

| Option | Why not |
|---|---|
| Let the profile's setting hold only for currencies that genesis did not list | `100` still pays 1.00 in those |
| Give an unlisted currency no decimals | It changes what `2.50` and every existing genesis mean |
| Demand `--currency` | It refuses `5000.00` and `500000minor`, which are in no doubt |
| **Delete the exception** | Chosen. Every documented command already states its unit. A bank can still write the setting itself |

**The archive.** Unsigned requests would also leak nothing. But a store with tokens of its own would then answer 403 to an archive that had worked, and no message would say why.
The node's own archive still gets the environment's key for SSE-C at any endpoint, since what the first release stored there cannot be read without it.

**A title** is refused if it has enough pieces for a row, between any of the three delimiters, and two of them are single words with a digit. Counting pieces alone would refuse `Salaries, Berlin, March` above semicolons.

**A link to the trust file.** Resolving it only for the record would not do, since the locks and the position must be shared too. The first release kept a position beside the link, and no read may be older than that.

| Option | Why not |
|---|---|
| Read both positions | A renewal by the real name cannot find the link's, so a forged position would outlive it |
| Merge it at the start | The same, if the renewal comes first. It also needs both locks, in three languages |
| **Refuse, and say which file to move** | Chosen. Notes count too |

A link that dangles is refused, since neither Rust's nor Java's library resolves one. Rust's `keep_position_beside` returns no error, so there each call fails with the reason.
A hard link, or a link that the first release has replaced with a copy, is a trust file of its own.

## Left open

- **S56, the governors' freeze in the SDKs.** It is a fault: `frozen` means both freezes in the command's JSON, and one in an SDK. Two more calls for each `balance` would triple the busiest read, and a cached answer would be stale.
  The cure is for the ledger to keep the members' freezes where one short proof shows them, which is a change of format ([1054](1054-proving-a-governors-freeze.md)).
- **By reading only:** a batch of up to 1,024 rows with no key and no `--results` is no payroll. So the rest of a killed payroll, saved under a new name, is paid without a look at the register.

## What held

- 154 variants of three batches, each saved or spoiled in one way: 79 gave the same count and total, 75 were refused with a line or a cause, and none gave another total. Two of the refused forms are ordinary, and are refused on purpose:
  exponents and an unknown column. Of sixteen amounts with signs, symbols, suffixes or other digits, fifteen were refused, and `1.` paid 1.00.
- Returns: of a batch with a refused row, in parts, under a new key, under `--sequence`, beside a signed file, and of both sides of an exchange. None was made twice, or from the wrong account.
- The first release's failing scripts, given a cosigner and amounts with units, on networks founded as the runbook does. SIGHUP still kills a node in its first 2 ms, which the unit covers by restarting it.
  The script for PKCS #11 was not run, for want of `pkcs11-tool`.
- The labels of certificates and a removed member's access were read, and their scripts and tests run. Nothing was found beyond the limits in [1041](1041-a-label-is-read-or-refused.md) and [1061](1061-access-ends-with-a-removal.md).

## What the statements index costs

Four validators of the first release's optimised build, whose index is today's but for how it is switched on. Two had the index, and other two in each run. They settled 204,800 transfers in batches of 1,024, among 200,000 accounts of which a few were far the busiest.

| A node's CPU seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| With the index | 7.50, 7.12 | 7.18, 7.18 | 7.20, 6.97 |
| Without | 2.77, 2.78 | 2.93, 2.63 | 2.54, 2.55 |

That is 22 µs a transfer, or two thirds of a core at 30,000 a second, and `statements/` took 98 MB. The machine's load was about 150 on 32 cores, which inflates CPU time. Batches have few signatures, so the ratio overstates the cost for single transfers.
**The p99 was not measured**, since that load would drown it. The lab's homes have no index, so no published latency includes what a founded validator now does by default. The lab needs a switch for it, and a quiet machine.

## The tests that those fixes replaced

| Test | Verdict |
|---|---|
| `bad_input`'s 1,025 rows | **Weaker.** It had come to test only an option of the command, and no Rust test then had a request of 1,025 transfers. It now also sends the node one |
| `2.500`, in three languages | Stricter. What was taken is now demanded to be refused, and the sums are the same |
| The import's bad rows | As strict. The file with no header moved to the table's tests. One case that demanded the exception above is replaced |
| The key file's modes | As strict for the rule, which has four refused cases. Only `0604` now goes through a real file |
| The SDKs' old fence | Stricter. Every kind of call must fail as renewed, no file may change, and a restart must work. S54's script is the case of three closes |
| N3 | As strict. It demands the same failure in the same words, and that two of three succeed |
| The labels | Stricter. The old cases are among those that three SDKs share. `endpoint: c` was a label for nobody, and now has the file refused |
