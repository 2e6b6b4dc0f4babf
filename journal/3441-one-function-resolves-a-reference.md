# 3441. One function resolves an ISO 20022 reference

## The problem

A payment was found in three ways: by UETR, by delivery and by `TxId`. The last had two branches of its own, with their own comparisons of banks, and each looked at only some of the caller's payments. I5002, I5005, I5006, I5013 and I5014 were all differences between those ways.

## The design

`Sender::resolve`, in `iso/resolving.rs`, is the only way from an answer, a return or a recall to its payment. A name only gathers payments. `meant_by` then chooses among them by everything that the transaction says, whichever name gathered them.

| Option | Verdict |
|---|---|
| Mend each branch | It leaves three comparisons to drift apart again |
| Let a `TxId` find a payment that came with its own UETR | It would pay returns that 2f0f3bd6 rejected for just that reason, and it is a feature |
| Refuse whatever shares a `TxId` with a second payment | An answer with the bank and the amount works today, and must go on working |
| Gather by name, and choose by all fields | Chosen |

It still has two steps, because a return's key is made from a UETR even when no payment is found. So the first step gives a UETR, and the second finds the payment under it. A return must never get two UETRs on two days. Where the first step could change its mind, it either waits or names the other UETRs, and the return is held against their keys too.

An enquiry takes only the first step. It means what the bank sent unless it names a delivery ([2531](2531-references-and-statuses.md)), and it moves nothing.
