# J501. After an export, new payments came with the ids of old ones

**Found by** a tester of the fixes of A501 and A502.

**How it showed.** All of 12 new payments had the `webhook-id` and the inbox `id` of an earlier one, so a receiver dropped them as repeats.

**Cause.** Those ids were made from the position alone, and the new network counts from 1 again.

**Fix.** In a network [whose id says that it comes from an export](../2410-an-id-that-names-its-predecessor.md), they end with eight digits of that id. A line's own id, as in `ClrSysRef` and statements, is as it was. A network that 02233261 founded keeps the ids that it has given.

A first fix added the digits only if a store began with `former_stores` set. Ids then repeated if the old store was lost, and could change their form with the store.

**Test.** `no_delivery_has_the_id_of_an_earlier_networks`, and `no_id_comes_again_in_a_new_network_though_the_former_store_is_lost`.

**Cost.** Nine more characters in such ids.
