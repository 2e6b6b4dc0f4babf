# A5007. After an export, a repeated answer settled an unrelated payment

**Found by** a tester of recorded histories. An answer named only the delivery `P69-0`, and was repeated in the new network. It settled the delivery at that position there.

**Cause.** An id was read with or without the network's suffix.

**Fix.** An `OrgnlMsgId` names a delivery only with this network's suffix. One that has the form of an earlier network's gets `PDNG`, since it may have been carried out there. Deliveries have always had the suffix, so no documented call changes, and it costs nothing.

**Test.** `the_id_of_an_earlier_networks_delivery_reaches_no_payment_at_its_position`, in `gateway/iso_earlier.rs`.
