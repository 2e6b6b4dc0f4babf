# J202. Two gateways with different stores paid keys twice

**Found by.** A tester of deployments.

**How it showed.** Each of two logins made its own table, and up to 42 of 200 keys were paid twice. This entry is about any two stores, however they came to be.

**Cause.** A gateway went on above another store's fence, and signed several sequences before it learned that the first was taken.

**Fix.** A store signs only above a fence of its own ([1721](../1721-two-gateways-that-share-no-store.md)).

**Test.** `gateway::forgetting::two_gateways_that_share_no_store_pay_each_key_once`.
With this fix alone, the tester's script made two tables and paid 0 of 200 keys twice.

**Cost.** Nothing with one store. With two, each change of site takes a fence and up to half a second.
