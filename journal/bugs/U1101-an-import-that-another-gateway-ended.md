# U1101. A gateway waited for an import that another had ended (fixed)

**Found by** a tester of the upgrade, when `no_order_is_taken_until_every_request_whose_key_is_lost_has_been_named_and_given_up` failed on a crowded machine.

**How it showed.** Two gateways of one client had different stores, and the import lacked some old keys. One was given `give_up_keys`, and ended the import. The other went on answering 503, and asking for those keys, until it was restarted. Nothing was paid wrongly.

**Cause.** A gateway asked the ledger for the import's marks once in its life, because each question takes an entry. Gateways on one store learn of the end from that store, and others had no way to.
The test started its second gateway while the first was still importing, and passed only if the first was quicker.

**Fix.** Every tenth attempt that fails asks again, just as a restart would.

**Test.** The same one. It now has a gateway that is waiting before the keys are given up, and it starts the one on an empty store after the import has ended.
