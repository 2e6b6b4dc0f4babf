# G407. With `lost_keys`, returns and enquiries still waited for good

**Found by** a tester of the gateway's fixes. Release 02233261 did not have it.

**How it showed.** They got `PDNG`, with the advice to name the key there. A hold with no UETR also got a pacs.002.

**Cause.** Only the inbox and statements heeded the setting.

**Fix.** Such a payment is known by its UETR everywhere, and a hold with none is no payment. A rejection, a recall and a repeat still need the lost text to tell whether they are new, so they stay `PDNG`, with the advice to use JSON.

**Test.** `nothing_waits_for_a_key_that_is_declared_lost`.

**Cost.** None.
