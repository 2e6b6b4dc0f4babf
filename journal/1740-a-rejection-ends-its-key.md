# 1740. An ISO 20022 rejection ends the payment's key, in the log

**Problem.** The gateway rejects some payments itself, such as one for a bank that nobody lists. It kept those rejections in a table of their own, under a key that let a corrected payment reuse its UETR.
Testers found five ways in which `RJCT` then stood beside a UETR that settled: I201, I206, I207, I211 and K202. Each came of one payment having two records.

| Option | Verdict |
|---|---|
| Make the table's key the UETR alone | It leaves the race with the signer, and a lost store forgets it |
| Read and write the table under the signing lock | A lost store still forgets it |
| Leave the UETR out of the gateway's own rejections | The bank still pays in another way, and a late duplicate still settles |
| Send a hold that the ledger must refuse | A malformed payment has no accounts or amount to make one of |
| **End the payment's key with a tagged void** | Chosen |

Only the last was built. A key has either an order or an end, whichever takes the signing lock first. `RJCT` is given only once the log has the end, so any store can read it back. Returns work in the same way.

After ending a key, the gateway still looks for the UETR among the bank's events. A payment that release 02233261 signed has no tag, and its store may be gone.
That release's rejections are read once, by UETR, and each goes into the log when its payment comes again.

## What it costs

- A rejection takes an entry of the log, and is `PDNG` while the ledger is down. A good payment reads one record fewer than before.
- A correction needs a new UETR or `RtrId`. The guide always said so, but a correction of the amount or the payee used to pass.
- The log keeps only the reason's code, so a repeat whose cause has gone does not get the first text.
- A caller that may only read ends nothing. Its `AG01` has no UETR beside it.
