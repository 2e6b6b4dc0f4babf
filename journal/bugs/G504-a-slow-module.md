# G504. With signatures of 0.25 s, a burst of orders got 503

**Found by** a tester of the gateway, as a lead.

**How it showed.** Forty orders came at once, with the key in a slow module and the store in PostgreSQL.

**Cause.** A group of 32 took 8 s to sign, and the server ends a transaction that is idle for five.

**Fix.** A group has as many orders as the last one's speed would sign in two seconds, and 32 at most. The first has one.

**Test.** `a_slow_hardware_module_does_not_outlast_the_limit_on_an_idle_transaction`.

**Cost.** None for a module that signs in under 60 ms.
