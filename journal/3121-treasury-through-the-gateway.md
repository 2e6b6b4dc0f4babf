# 3121. Treasury's orders are ordinary orders, and a pacs.009 may queue

Queueing, issuing and approving needed the command, and so the client's key on a treasurer's desk. [They now have calls](../docs/pay/treasury.md).

- **Each is a kind of order in the gateway's outbox.** So it has the same keys, answers and recovery as a payment, and no second path can pay twice.
- **Issuing, redeeming and approving need a grant,** which no caller has by default. A gateway of an issuer's client would otherwise have given every old caller the power to make money. Queueing needs none, since it is only a way to pay.
- **A pacs.009 with `?rtgs=true` is always queued first, and then settled as a set of one.** A transfer that falls back to the queue would be two requests for one UETR, and a key covers just one. The second step needs no key, since a queued payment settles once. If it is lost, the resolver or a repeat makes it.
- **The option is in the URL.** `ClrChanl` `RTGS` was already accepted for holds, so obeying it would have changed what existing messages do.
- **The payee gets the message when the money comes,** and not when it is queued. It has nothing to decide, and a payment that expires leaves nothing to take back.
- **The resolver keeps nothing.** It reads the queue from the state and then follows the log, so two may run at once.

The ledger's queue has no priorities, and an expiry there has no entry. So `SttlmPrty` is only carried, and no message tells of an expiry.
