# U5002. A paid key with a slash got 404 (fixed)

**Found by** a tester who followed the guides, in release 0.4.0.

**How it showed.** `INV/2027/001` paid, and `GET /v1/orders/INV/2027/001` gave the status and the code of an unused key.

**Cause.** The path matched no route, and an unknown path got `not_found`.

**Fix.** Below `/v1/orders`, an unknown path gets 400, and is told to percent-encode the key. The guide says so too.

**Cost.** None.

**Test.** `a_key_that_is_spelled_in_another_way_is_neither_denied_nor_paid_again`.

**What no gateway can see.** A caller's own library may cut an unencoded key at `#`. The 404 names the key that was looked up.
