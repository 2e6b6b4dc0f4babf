# 1242. Bundling is an explicit call, with the caller's store

**Problem.** Every validator verifies every signature, and a request may already hold 1,024 transfers with an outcome each. Services send them one at a time.

| Option | Why not |
|---|---|
| Bundle behind `submit` | The caller has signed already. One refusal would also make `is_done()` false for all, so callers would resend paid transfers |
| Bundle behind the outbox | It signs again by key, so two keys that share a bundle could each pay it |
| One call that returns the outcome or a timeout | The natural answer to a timeout is to call again, which signs the transfer into a second bundle |
| A store of the SDK's own | After a crash the service must know which of *its* rows were sent, and only its own transaction can say so |
| **`add` returns a handle, whose `outcome` can be awaited again; the caller's `store` runs before each send** | Chosen |

Only the last was built. A store that reports a failure may yet have committed. We considered voiding that sequence and going on, but a void can be in doubt too. So the bundler stops, and a failed
store is recovered from exactly as a crash is. It never signs again by itself, even after `SequenceTaken`, since the other request may hold the same transfers.
Stores run one at a time, which leaves no gap and lets a slow disk fill bundles. It also caps a sender at 64 transfers for each sync.

A bundle's receipt is kept for its other transfers, but is asked for again after a renewal of trust. Python and Java check a transfer's encoding in `add`, because a negative amount would otherwise fail the whole bundle.
Only the Rust bundler bounds its queue.

## Measured

Four validators and the lab shared four busy cores, with 50 clients, 15,000 transfers a second and an interval of 20 ms. Runs alternated.

| | Transfers for a signature | p50, ms | p99, ms | A validator's µs for a transfer |
|---|---|---|---|---|
| Unbundled | 1 | 53; 66 | 125; 172 | 39; 39 |
| Bundled | 6.2 | 35; 38 | 56; 65 | 38; 42 |

We had expected processor time to fall and latency to rise, and got neither. At this rate the validators probably spend what they save on more, smaller blocks. With 400 clients at 20,000 a second,
bundles held only 1.9 transfers. The highest bundled rate was not measured.
