# 1391. ISO 20022 keeps no state of its own

**Problem.** Either gateway may be killed at any moment, and nothing may be paid or delivered as new twice.

A table of messages with a state for each would need its own commits, in step with the outbox's. Instead, what a bank sends is an order under a key made from the UETR, and what it receives is a function of the stream of events. The first sealed hold with a UETR is the payment, and later ones are duplicates.
Both ends apply that rule, so a sender that has lost its store, or lies, still cannot have a UETR delivered twice. A test kills the gateways about 30 times in 300 payments.

- **An unknown UETR is `PDNG`.** The custom is `RJCT` with `NOOR`. But an enquiry can overtake its payment, and a bank that refunds its customer on that pays twice.
- **A refusal leaves out a UETR that is in use.** Otherwise the rejection of a duplicate, or of a malformed recall, reads as the rejection of the payment.
- **A delivered message gets the ledger's id as its `MsgId`.** The transactions of one message arrive one by one, and a receiver would take all but the first for duplicates.
- **A false return is replaced, and a false payment withheld.** The return's money has come already, and must be booked.
- **Reading the inbox rejects false holds.** A task for that would open every message twice, and need a cursor.

**Left open.** References are public. When a bank passes a payment on, a third bank can place a hold with that UETR at the last bank first, and the true one is then rejected as a duplicate. That moves no money, and the log names the bank.
Keeping UETRs apart by sender would end it, but a pacs.002 could then accept the wrong one. Agents are checked against today's directory, so after a bank changes its BIC, a second reading of its old payments can give `withheld`.

**Speed.** `bench/iso20022` at 3,000 a second, one transaction to a message, on a machine with a load of 25 to 60 on 32 cores. Each change was run three times, alternately with the build before it.

| Change | Both gateways, µs a payment | Payments a second | camt.053, entries a second |
|---|---|---|---|
| Small reads of the embedded store in place, not on another thread | 1,800–1,950 to 1,230–1,410 | 1,360–1,770 to 1,490–2,150 | 4,000–6,400 to 5,700–8,700 |
| A page of the inbox in 32 tasks at once, and no catching up before a wait | 1,070–1,140 to 1,030–1,090 | 1,350–2,000 to 1,820–2,160 | 6,200–9,500 to 3,900–4,400 |
| No fair lock round the cached directory (the later build also had other changes to the node and the stream) | 1,160–1,430 to 1,090–1,180 | 2,560–2,830 to 2,820–2,840 | 4,500–4,800 to 9,900–11,200 |

The second was half a wrong guess. The stores kept up while the payer's reader fell seconds behind, and I blamed the scheduler. That statements got slower showed a convoy on the directory's lock.
XML was expected to be the cost, and is under a tenth of it. Curve25519, for sealing and signing, is 23%, and the kernel 17%.

With both gateways on the same four cores, which other programs used too, six runs of 20 s took 595–719 µs at the payer and 430–480 at the payee. The two at a load under 28 kept up (2,937 a second, with the time to drain), with medians of 0.6 and 0.9 s.
The other four managed 1,770 to 2,340. No quiet machine has been measured.
