# 2781. Key books

## The problem

A permanent tag costs every validator about 75 bytes for ever, and one request has only one. So a gateway's payments could share no signature, and a busy bank would outgrow any quota.

## The design

The bank keeps its keys, and the ledger keeps what proves them: a count and a running digest. A request says through which position its signer found its keys unused, so the ledger need only stop a key that was used after that.
[The ledger's page](../docs/reference/ledger.md#key-books) has the rules, and `spec/handover/src/gateway.rs` the model, with the move from permanent tags and an export.

| Choice | In place of | Why |
|---|---|---|
| A trailer on an ordinary request | A new operation with items of its own | Ids, movements, postings, feeds, returns and receipts stay as they are, in every SDK |
| Stamps in buckets, in the state | A ring of all clients' records, with hash tables beside the state | There is nothing to rebuild at a start or to undo for an abandoned block. A bucket may overstate a stamp, which costs one more check and never a payment |
| A book for each client | One for all | No other bank's flood can put a client behind |
| The client's latest keys in the state | A call that serves them | The call that proves any records does that already |
| Copies in the gateway's store | A key file at each node | Nodes keep nothing new, and a bank already backs its store up |
| A book only for a gateway with `key_file` | One for every gateway | The move cannot be undone, and brings [G841](bugs/G841-keys-that-nobody-has.md) |

Only payments with no details share a request. A payee could otherwise not be given its own details alone, and holds have an outcome each. So an ISO 20022 message is still one request for each transaction.

## Why a key pays once

Say a key has a record at position *p*, and a second request comes. If *p* is at or before its `checked_through`, the signer's file had the key, since a file gives a position only after it has matched the digest there. If *p* is later, the key's stamp, or the one that stands for its whole bucket, is at least *p*.
The book's requests are also held against the permanent tags, and a client with a book gets no new permanent tag. So the two kinds exclude each other in either order, with no fence at the move.

This needs a position to mean one history. A disaster recovery keeps that within [its bounds](../docs/operate/disaster.md#what-can-be-lost), and an export changes the network's id, which every signature covers.

## The tests of each flaw

| The model's flaw | The test that it would fail |
|---|---|
| `NoStamps` | `key_books::a_key_runs_once_within_a_request_within_a_block_and_after_it` |
| `NoCatchAll` | `key_books::a_key_whose_stamp_was_pushed_out_stays_stopped_even_by_its_own_request` |
| `AnyStamp` | `key_books::a_key_that_is_fully_checked_runs_whatever_its_bucket_holds` |
| `ProbeOnlyAsks` | `key_files::a_probe_stops_the_request_of_a_gateway_that_has_died` |
| `TreeUnread`, `TagsAfterMove` | `key_books::no_key_runs_both_with_a_permanent_tag_and_for_the_book` |
| `SkipsGap`, `TornIndex` | `key_files::a_key_that_has_left_the_ring_is_found_in_the_folder_the_store_or_the_log`, and the index's own tests |
| `BareExport`, `OldPosition` | `key_files::no_key_pays_again_after_two_exports_until_the_operator_gives_up_just_those_that_are_lost` |
| `LatePosition` | None for certain. One lock covers both reads, and `gateways_that_share_nothing_pay_each_key_once_alone_and_in_batches` races them |

## Measurements

Each is one run of `bench/gateway --batch 2000 --key-file --seconds 8` at 52ac6b9a, under the conditions of [2780](2780-gateways-share-no-lock.md#measurements), with events.

| Offered a second | Settled | p50, ms | Gateway's µs | Validator's µs | Bytes on its disk |
|---|---|---|---|---|---|
| 60,000 | 59,377 | 82 | 31 | 9.9 | 86 |
| 100,000 | 95,320, with events 8 s late | 363 | 34 | 5.5 | 86 |

**The aim of 10 µs is missed.** The profile is flat: copying, allocation and the store of events lead it. Neither the rate of a rebuild nor 200,000 keys a second was measured, and no test loses a key file together with waived entries.
