# 2530. A verdict for every element of ISO 20022

## The problem

The gateway checked the form of every element and read the meaning of about a dozen. A tester posted 195 public sample messages. Of the 78 payments that placed a hold, 36 said by their `SttlmMtd` that the money moves elsewhere ([I701](bugs/I701-an-advice-moved-money.md)). Adding a check for that one element would have left the next.

## The design

`docs/reference/iso20022-elements.md` has a row for every element of the seven messages and the business header. The crate includes that page and parses it once, so the page and the code cannot differ about a refusal. Three tests hold the rest: each element that the reader lets through has one row, each row that takes an element names one that can be read, and each refusal works. `crates/iso20022/check` holds the rows against the official schemas, in both directions.
No test can show that a row which says "Obeyed" is true. That rests on the tests of each behaviour.

There are four verdicts and not three. A business header's id, or an enquiry's, is neither obeyed nor carried, and calling it either would have been false. Those are "Noted".

## Three kinds of refusal

| Kind | Example | Ends the UETR | Why |
|---|---|---|---|
| An objection | `COVE`, `COPY`, a rule across elements | No | It follows from the message alone, so every duplicate is refused too. The true payment may follow under that UETR |
| A doubt | A `ClrSys` that is not in the settings | Yes | A setting can change, and a late duplicate would then pay what its bank was told had failed |
| A flaw of format | A missing element | Yes, as before | Unless the message is also an advice or a copy |

## What earlier releases left in the log

- **Options that lost.** Refusing while the message is read was simplest. But a repeat of an `INDA` payment that 486dc0ef had settled would then get `RJCT`, and the payee's inbox, which reads sealed messages with the same code, would turn a settled payment into `withheld`. So an objection is kept beside the transaction. It stops a new order, and never hides an old one.
- A bank that has not upgraded can still place a hold for an advice, and so can anyone in JSON. The payee's gateway delivers it and refuses to accept it. Withholding it would have changed old inboxes.
- A setting that allows `INDA` and `INGA` was proposed. It is not built: the other bank's system would still read that the money moves on an account between them, and one bank's setting cannot speak for both.

## Rules across elements

The schemas carry none of ISO's rules, and the message definition reports were not at hand, so the rules and their names are from memory. Those that only say where a value belongs are not enforced. For example, the guide's own first payment has no `IntrBkSttlmDt`, and refusing it would protect nobody.
