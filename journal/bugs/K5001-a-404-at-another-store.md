# K5001. A gateway on another store gave 404 for a pending order, which was then paid (fixed)

**Found by** a reader of the guide, which admitted it in one line, in release 0.4.0.

**How it showed.** One gateway answered 202 in a halt. Another, with its own store, answered 404. The first then signed the order again, and it was paid.

**Cause.** A probe stops only what is signed already. The order's row was out of the other gateway's sight, and nothing told its own gateway of the 404.

**Fix.** Claims and probes name their store. Before an order is signed again with no call, its gateway looks for another store's probe of the key since the last call, and calls the order off if there is one. See [3431](../3431-a-probe-names-its-store.md).

**Cost.** Signing again with no call first reads the window and the claims. With another store it also reads the log since the call. The first 202 of an order waits for one shared read of the window if another process has a block, which takes up to a second in a halt.

**Test.** `a_404_holds_at_a_gateway_with_another_store`, the same with a key file, and the model's `DenialUnheeded` and `EarlyLog`.

**What is left.** A row that release 0.4.0 wrote has no position, and is signed once more as before. A promoted standby has its primary's name, so two primaries that are both in use count as one store.
