# 2905. Trying to make a key pay twice

A tester who had written neither read [gateways that share no lock](2780-gateways-share-no-lock.md) and [key books](2781-key-books.md), and tried both on real processes.

## What broke

Reading found all four. The random runs found none, since each needs one particular slip.

| Bug | What came of it |
|---|---|
| [G901](bugs/G901-a-padded-key-in-a-batch.md) | A key with spaces or quotes around it paid once in a header and again in a batch |
| [G902](bugs/G902-a-void-of-a-pending-batch.md) | A pending batch was paid after its sequence had been voided |
| [G903](bugs/G903-a-standby-calls-a-new-order-off.md) | An idle gateway called a new order off |
| [G904](bugs/G904-an-order-stored-after-its-404.md) | An order was paid after its caller had hung up and been told 404 |

## What held

- **JSON under faults.** Three gateways raced single calls, batches, look-ups and `DELETE`s under the same keys, with equal and with different orders. Gateways, PostgreSQL and validators were killed, frozen and halted, and key files deleted.
  Six runs had 20,175 keys: with permanent tags, with key files, with a move between them, and on shared and separate stores. Every answer agreed with the statement. No key paid twice, every 202 got its outcome unasked, and no 404 was false.
- **Stores that go back.** Two more such runs, with 6,721 keys, also put PostgreSQL back to an old copy, and gave gateways old, copied and damaged key files. No key paid twice or changed its outcome.
- **ISO 20022 under faults.** Two gateways of each bank raced about 400 payments, and their answers and returns, against repeats, changed amounts and malformed twins. Each status agreed with the statement, with permanent tags and with key files.
- **An upgrade.** A store of 486dc0ef had paid, refused and pending keys. Each kept its answer through the import, the move to protocol version 4 and to key files, and on an empty store.
- **A full window.** One gateway restarted 110 times, and so claimed its way through the window, beside an idle and a frozen one. No order took a second.
- **A waiver.** A gateway with no key file and no store stopped at the one waived key that had left the ring. That is now a test.
- **Large batches.** The last payment of a full, mostly refused entry could be returned. A sibling finished 10,000 pending orders in 5 s.

## What it costs to ask too soon

With key files, a sibling's look-up stops an order whose call is still waiting, and its gateway signs it again. One caller that polled without a pause delayed an order to 0.7 s, and four to 5.6 s, in one run each on a busy machine.
On a shared store that ends with the call's wait, since look-ups then find the order in the journal. On separate stores nothing bounds it. The guide now says so.

## Not tried

Exports and damaged indexes beyond their own tests, a failover to a standby, a disaster recovery, and a key in a hardware module.
