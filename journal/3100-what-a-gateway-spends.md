# 3100. What a gateway spends on a payment

Every target for a gateway's processor time was missed by three to five times, and the earlier profiles were called flat.

## The least, and what it takes now

The least is what the parts take that no design avoids on this hardware, as their shares of a profile. An Ed25519 signature takes 9 to 12 µs here, and the two system calls of one call over loopback take 13.

| µs for a payment | The least | 2f0f3bd6, busy machine | Now, the same | Now, quiet machine | Target |
|---|---|---|---|---|---|
| JSON, one in a call, on a full core | 25: signature 9, sockets 13, HTTP and hashes 3 | 138, 139 | 113, 116 | **67 to 71** | 40 |
| JSON in batches with a key file, on a full core | 3: hashes 1.3, JSON 1, signatures and keys 0.7 | 31, 32 | 19, 19 | 9.4 to 10.4 | 10 |
| pacs.008, 50 in a message, the payer; the payee | 45: signature 12, XML's tokens 10, seal 6, writing 5, proofs and events 12 | 348 to 369 | 293 to 301 | **185 to 216; 217 to 242** | 80 |

The gain is between the two busy columns, which are two alternate runs of each without link-time optimisation, on a folder, at 8,000, 40,000 and 5,000 a second. The quiet column has a release build, higher rates and a machine that does nothing else, so it is far lower for the same code.

## What each change gained

Only the allocator was timed alone. The others are shares of the gateway's profile before and after.

| Change | Gain |
|---|---|
| The allocator has eight arenas, caches up to 32 KiB, and larger slabs. It reads these only at a start, so `epochal gateway` begins itself again | 135 to 120 µs for single calls, 31 to 26 in batches, and 321 to 280 for pacs.008. The peak of memory rose by up to a sixth |
| Huge pages as well | None, for up to half as much memory again. Not kept |
| An order is signed by its call's task, and requests go to the client together | The looks at the trust file fell from 5.4% to 0.5%, and each order's own task went |
| [Events in runs, and references in a tree](3101-events-in-runs.md) | Storing fell from about 30% of a batch's time to under 10% |
| Lists of XML children at their exact length, a batch's answers written one by one, a faster hash for tables | Within the noise |

The audit line of each call takes 2% of a single call's time.

## Against the release

These are three alternate runs of each on a quiet machine of 32 cores, with release builds, for six seconds. The gateways had four cores each, unless a row says otherwise. PostgreSQL was 2 ms away.
The later build had this entry's changes and the audit trail, and not yet the business days or the treasury's routes.

| | 486dc0ef | Now |
|---|---|---|
| JSON at 100 a second: p50, ms | 26.0 to 27.4 | 24.0 to 27.6 |
| At 10,000 on a folder: p50; p99; µs | 41 to 43; 61 to 65; 228 to 232 | 33 and 35; 43 and 46; 126 and 138 |
| The same on PostgreSQL | 70 to 81; 99 to 116; 171 to 186 | 34 to 38; 44 to 50; 126 to 141 |
| ms added to a pacs.008 at 100 a second: folder; PostgreSQL | 144 to 148; 941 to 991 | 8 to 10; 17 to 18 |
| The payee's µs at that rate, on a folder | 2,400 to 2,750 | **3,270 to 3,820** |

So JSON's latency has lost nothing. At a light load the payee's time has risen, probably because each pushed page and each copy of the directory has a certificate to check.
**One of the three runs at 10,000 on a folder failed,** and only the last line of its error was kept: a program that the script had started had exited with an error. It did not recur in 22 more runs, and its cause is unknown.

| Now, in the same three runs | |
|---|---|
| Single calls a second, one gateway on one core; four on four | 13,600 to 14,400; 31,300 to 33,400 |
| The same in batches of 1,000 with key files | 93,000 to 107,000; 199,000 to 218,000 |
| Batches with a key file on a folder, 200,000 a second offered | All settled, with a p99 of 177 to 216 ms and events 0.2 s late |
| Batches with permanent tags, 50,000 a second | 34 to 37 µs each |
| 10,000 single calls a second while a sibling is frozen for 6 s: the slowest, ms | 120 to 136, against 50 to 57 with no sibling |
| A lost key file, keys a second, from the store's copies; from the log | 2.0 to 2.2 million; 480,000 to 520,000 |
| A lost folder, events a second | 890,000 to 940,000 |
| pacs.008 at 12,000 a second, 50 in a message, ms added: folder; PostgreSQL | 40 to 65; 57 to 63 |
| pacs.008 at 4,000 a second, one in a message, on PostgreSQL | 26 to 27 ms added, and 405 to 454 µs for the payer |
| Webhooks a second, in batches | 75,000 to 96,000 |

The first two rows were offered more than they could take, so they include calls that were refused and repeated. The frozen sibling had a load of its own, whose 6,000 waiting calls all came as it thawed. That probably made the slowest, and was not measured apart.

## The misses

**Single calls.** Beyond the least, the HTTP server, its router and the runtime take about 40% of the time, and no function over 5%. Each of 4,000 connections has its state touched twice, tens of milliseconds apart, so much of this is probably misses of the cache.
Calls that share a signature would save 9 µs, but would change what a receipt and a void cover. A caller that needs the rate sends batches.

**Four gateways carry 2.0 to 2.3 times what one does,** against 3.6. Each follows the whole bank's feed and key book, and checks every certificate. From the times of one and of four, that costs each about 12 µs for every single payment of the bank's, beside 57 for its own, and 2.5 beside 7.5 in batches.
For 3.6 it would have to be under 4% of the own cost. That takes gateways which copy events only while somebody reads them there, and take turns at storing. It was not built.

**pacs.008.** Reading and checking XML takes 18%, and the payee must do that again, since it believes no sender. Sealing takes 5%, writing XML 5%, the signature 6%, and the store 10%. The rest is in pieces of under 3%.
Bundles of holds would save the signature and some of the proofs, about a tenth. They would change what names a hold in every SDK, the feed and the checker, so they were not built. The target needs a reader that builds no tree, and a payment's state kept between its steps.

**Its 970 bytes on a validator,** against 600. By counting, the sealed text takes about 400, the map of changed bytes in the compact encoding 100, two signatures 128, and keys, deadlines, the amount and the reference 70. The rest is outcomes and indexes. A key file changes nothing.
Bundles would remove the signatures and a part of the map, and leave about 780. So they would not reach the target either.
