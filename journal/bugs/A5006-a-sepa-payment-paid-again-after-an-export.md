# A5006. After an export, a payment with no UETR was paid again

**Found by** a tester of recorded histories. A bank had another number in the new network. The same bytes got another UETR, and settled a second time. The repeat of a settled return got `RJCT`.

**Cause.** Such a payment's UETR, and so its key, follows from the bank's number. An export keeps clients and tags, and numbers the members anew.

**Fix.** A gateway marks its bank's number with a tag before it first derives a UETR. In a later network it finds those marks, and looks each payment up under every former number. [The design](../3442-payments-with-no-uetr-across-networks.md) has the options.
Gateways of 2f0f3bd6 left no marks. After those, a payment that may be older than the network gets `PDNG`. A return whose `TxId` fits no payment is `PDNG` in any network that has a predecessor.

**Cost.** Two entries, once in each process that sends such a payment, and one more for each 16 of the bank's number. After an export, about 18 questions once, and one for each payment and former number.

**What stays.** If the old network had only gateways of 2f0f3bd6, a repeat that is stamped with a new time is paid again. Its guide says to repeat such a payment just as it was first sent.

**Tests,** in `gateway/iso_earlier.rs`: `a_payment_with_no_uetr_is_not_paid_again_where_its_bank_has_another_number` and `a_payment_with_no_uetr_that_is_older_than_the_network_waits_if_its_banks_former_number_is_unknown`.
