# J501. After an export, new payments came with the ids of old ones

**Found by** a tester of the fixes of A501 and A502.

**How it showed.** All of 12 new payments had the `webhook-id` and the inbox `id` of an earlier one, so a receiver dropped them as repeats.

**Cause.** Those ids were made from the position alone, and the new network counts from 1 again.

**Fix.** A store that begins with `former_stores` set adds eight digits of the network's id to them. It records that, so no id changes when the setting does, or at an upgrade. A line's own id, as in `ClrSysRef` and statements, is as it was.

**Still open.** Ids repeat if the new store took events with no former store named. They also change their form if a store is replaced by one that begins with the other setting. Nothing that a client can verify says that a network was founded from an export, and a suffix in every network would change the ids that 02233261 gave. It takes a mark in the genesis, which has not been built.

**Test.** `no_delivery_has_the_id_of_an_earlier_networks`, and the expected failure `no_id_comes_again_in_a_new_network_though_the_former_store_is_lost`.

**Cost.** One read at each start, and nine more characters in such ids.
