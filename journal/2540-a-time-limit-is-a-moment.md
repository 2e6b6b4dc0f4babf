# 2540. A time limit is a moment, and dates follow the business day

**Problem.** A payment with a limit of 5 s settled after 25, because a hold's seconds count from its commit and a halt puts that off ([L701](bugs/L701-a-payment-settled-after-its-limit.md)). Value dates ignored the cut-off ([L703](bugs/L703-value-dates-ignored-the-cut-off.md)).

## How a hold gets a fixed end

| Option | Verdict |
|---|---|
| Every hold ends at its request's deadline, as a queued payment does | It was the first plan. The recipes themselves give `--deadline 1min --expires-in 2min`, so released programs' holds would end early without a word |
| A new operation with an `expires` field | Every reader of the log, in four languages, would need a second kind of hold. The end would also be stated twice, since the request needs it as its deadline |
| **`seconds` of 0 means "until the deadline"** | Chosen, and the only one built. It was malformed before, so no program changes its meaning, and no reader needs a new case |

A far deadline stands for none in keyed requests. So a deadline over 7 days ahead is refused and not cut short, or a program that worked out 0 seconds by mistake would lock money for a week.

**Version 3 can keep a limit too.** A request with the deadline `limit − s` places a hold of `s` seconds that ends before the limit. We had expected to refuse limits there, which would have stopped every caller that uses `expires_in` until the governors moved on.
The gateway's clock picks `s`, and only how the time is divided rests on it. The order's fingerprint has the limit and not `s`, so a repeat matches at either version.

## What a message's times mean

The limit follows from the message alone, so a repeat has the same one. The gateway does not test it: it signs the hold, and the ledger answers `late`. A rejection therefore needs no clock and no second mechanism.

- **A payment with no limit still gets an hour from its commit.** Counting that from `CreDtTm` would reject files that were prepared the day before.
- **`AccptncDtTm` is no limit by itself,** since an ordinary transfer may be accepted on Friday and sent on Monday. With `INST` it is SEPA Instant's timestamp, and starts ten seconds. We first meant `INST` alone to do so, and found that our own sample has it with no such time.
- **A past `IntrBkSttlmDt` settles today, and a later one is refused.** Ending each hold at its date's cut-off would make the two dates always agree. But it would reject every payment that carries the calendar date between the cut-off and midnight.
- **The value date is never taken from the message.** A payer could then back-date a payment, and a bank that had lost a key would date it otherwise than the other bank.

Whether a date has come is judged by the ledger's proved time. The gateway's clock only decides between waiting and refusing, so that a halt over a cut-off rejects no sound payment.

## What is left

A business day is named by the date in UTC on which it ends. That is right for a cut-off in the evening from Sydney to New York, and a day ahead for one that falls after midnight UTC in the west. It takes a time zone in the rules, which `BusinessDays` is the one place for.
For the same reason, a bank far from Greenwich that asks for its own calendar day gets the network's dates.

A limit is in the ledger's time, which a Byzantine leader can hold back for its term. A block that was proposed before a halt also keeps its time when it commits afterwards.
