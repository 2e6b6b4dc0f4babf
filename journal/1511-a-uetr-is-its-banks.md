# 1511. A UETR is unique only within its payer's bank

**Problem (G32).** A payee's gateway took the first sealed hold with a UETR for the payment. Validators see references, so another bank could get there first with a cent, and the true payment was rejected as a duplicate.
[1431](1431-a-day-between-banks.md) left this open, for fear that a pacs.002 would then accept the wrong payment.

| Option | Verdict |
|---|---|
| Skip holds with false messages, or free a UETR whose hold has failed | The stranger seals a true message, and the payee accepts it |
| Put a hash of the UETR in the reference | It stops validators, but no earlier bank in the payment's chain. Banks also search the ledger by UETR |
| Deliver the second under a new UETR | Every answer would be exact, but the gateway would falsify the one id that must pass from end to end |
| Deliver both, and let a bare answer mean the first | The payee accepts 5,000, settles a cent, and hears `ACSC` |
| Deliver both, and let it mean the one that is open | A repeated answer settles the other payment too |
| Demand the payer's bank in every answer | Safe, but it refuses valid messages that can mean only one payment |
| **Deliver both, and refuse an answer that fits both** | Chosen |

Only the last was built. An answer, an enquiry or a return picks its payment by the agents that it names, or by `OrgnlMsgId`, which is the payment's line in the ledger. A stranger can choose neither.
Our first thought was to use every check that an answer must pass. But the stranger chooses its own ids and amount, so an answer with one slip in it could fit the stranger's payment alone.

A hold whose details are false or not ISO 20022 was never delivered, so it makes no answer ambiguous. One that the gateway cannot open does, since it may have had the key before.

Two things would have given wrong answers, and were found by asking what a repetition sees:

- A return that has settled is looked for among all the payments before one is picked. Otherwise a later stranger would turn its `ACSC` into `RJCT`, and its bank would pay again.
- A store that is being built again may hold only the stranger's payment so far. So an answer waits until the stream has caught up.

## What it costs

The gateway cannot tell which payment is the true one, so a stranger's that comes second is now delivered too. The payee's bare answers under that UETR then get `RC01`, until it names the bank.
The documented answer therefore names it. Each delivery also has the id of its `payment`, since a system that books by the UETR alone would mix up the two outcomes.
