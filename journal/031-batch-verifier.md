# 031. The batch verifier, on blocks like the real ones

**Problem.** Client signatures are the largest cost of a transfer at each validator. [Journal 004](004-signatures-and-transport.md)
chose the verifiers on batches of evenly drawn keys, and a processor without AVX-512 IFMA pays three times as much as one with it.

`bench/verifiers` at 9240490 holds every option. Microseconds a signature, the best of five passes over 10,000 requests from
2,000 clients, as uneven as the lab's. Every option follows ZIP-215, and all but the last merge the terms of a repeated key.

| Requests in a batch | 50 | 200 | 500 | 1,000 | 5,000 |
|---|---|---|---|---|---|
| *A quiet EPYC without IFMA* | | | | | |
| `commonware-cryptography-curve25519` | 38.8 | 26.6 | 23.3 | 20.3 | 15.3 |
| `ed25519-consensus` | 28.5 | 24.2 | 21.4 | 18.5 | 14.2 |
| `ed25519-zebra`, as before | 22.6 | 19.3 | 17.2 | 15.3 | 12.1 |
| **`curve25519-dalek`, with keys kept** | **17.7** | **16.6** | **14.6** | **13.0** | **10.7** |
| *A shared Xeon with IFMA, built for it* | | | | | |
| **`commonware-cryptography-curve25519`** | **8.3** | **6.4** | **5.3** | **4.5** | **3.0** |
| `ed25519-consensus` | 24.1 | 20.4 | 18.1 | 15.9 | 12.0 |
| `ed25519-zebra` | 16.6 | 13.4 | 12.3 | 11.1 | 9.2 |
| `curve25519-dalek`, with keys kept | 12.4 | 9.8 | 9.1 | 8.4 | 7.8 |
| `ed25519-simd`, with keys kept | 11.6 | 10.1 | 10.3 | 10.1 | 10.4 |

Other work on the Xeon made some passes up to four times slower; these are from the quietest run.

**Choice.** With IFMA nothing changes: that crate already hashes and decompresses eight at a time, and is as fast in a
portable build. Without it, `ed25519_batch.rs` writes the batch equation over `curve25519-dalek`, and each thread keeps up to 4,096
decompressed keys. That saves 12 to 22%. Single signatures still go to `ed25519-zebra`, and tests hold the batch against it on
points of mixed and small order, unreduced scalars, flipped bits and errors that would cancel.

**Ruled out.** `ed25519-simd` also needs IFMA when it is compiled, so one binary could not serve both kinds of processor.
`solana-ed25519` rejects points that ZIP-215 accepts, and was not timed.

**Wrong guess.** That the release build's overflow checks slow the curve arithmetic. They cost that verifier 1 to 2%, and stay.

**Not tried.** Decompressing four commitments at a time with AVX2. No crate above offers it, and it would be hand-written
`unsafe` arithmetic on the path that decides validity.
