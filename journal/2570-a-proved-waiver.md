# 2570. A gateway passes a waiver on proof

This replaces the `waived_through` of [2440](2440-a-gateway-after-a-waiver.md).

## The problem

A gateway saw only that some page of a feed was missing. It read the waivers from an unproved status, and jumped to the end of one if its operator had named it. So an outage of ten seconds before the waiver took sound events with it ([J642](bugs/J642-a-named-waiver-swallows-an-outage.md)), and until the operator acted, events stood still.

## A wrong belief

2440 and three modules said that no proof shows a waiver. One always did. The ranges are in the ledger's header, which `GetRecords` proves, and the client already decoded them on its way to a bank's notes, into a field named `_waived`. So there is no change to the ledger, and waivers under protocol versions 2 and 3 are proved alike, even by nodes of 486dc0ef.

What was really missing was the position of the lost item. The list in the state commits to positions and accounts, and not to entries, so a page can be proved without its receipts.

## The options

| Option | Verdict |
|---|---|
| Jump over each proved range whenever a page is missing | It needs no change to the node, but cannot tell whether the missing item is in the range. It is J642 without the operator |
| Name the missing position in the refusal | Nothing proves it, so a liar could have sound items before it skipped |
| Always let a page have items without entries | One round trip. But the first endpoint to answer wins, so one that lacks a waived entry would hide another that has it. Whole volumes are waived at once, so that would be common |
| **Ask as before. Only if all refuse, accept a proved page of items, and pass those in a proved range** | Chosen |

We built only the last. It costs the ten seconds for which the gateway asks, once for each run of lost items, and ten more before it reports a stall.

## What it does not do

- Once the first item of a run is lost everywhere, a lying endpoint can call the following ones lacking too, if they are waived. Callers are told of the gap, and no item outside the waiver is touched.
- A gap now ends after the last lost item, and not at the waiver's end. So a feed that the waived entries never named has no gap, and waived entries that some node still has give their events.
- An index that was built after the waiver lacks the items themselves. That is [D211](bugs/D211-no-statements-after-a-waiver.md), and stays.
- `trust renew`, `log --export` and `receipt get` still read waivers from the status. They may have no trust yet, or no right to read the state, and they use it only to explain a failure or to read less.

A repair needed the same proof, and gets it from the first chunk of the state ([C601](bugs/C601-a-repair-waits-for-waived-entries.md)).
