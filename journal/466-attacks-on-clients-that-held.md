# 466. Attacks on the clients that held

These found no bug. The liars were scratch programs, and are not kept.

| Attacked | How |
|---|---|
| [Feeds, lists](350-a-feed-is-proved.md) and [windows](351-a-window-is-proved.md) | An endpoint flipped and cut the bytes of proofs and pages, over 2,000 times for each SDK. For Rust it also emptied, reversed and repeated pages. For Python it also answered for another client, list or position. No false answer was returned |
| [The nonce](368-a-nonce-after-the-deadline.md) | Read only. It is inside what is signed, and a sequence still runs once, so it lets nobody change or repeat a request. The vectors had none, and now do |
| [Old checkpoints](369-old-checkpoints-are-walked-once.md) | Read only. A digest is kept only once its chain has met the pinned checkpoint, or one that was kept before |

Two costs stay. Either of a client's two endpoints can stop it ([360](360-enough-endpoints-must-vouch.md)). A first endpoint that serves true pages of one entry can slow a feed.
