# G301. A statement lacked payments that the other site had reported

**Found by** the test `two_gateways_on_one_database_pay_each_key_once_whichever_is_killed_or_frozen`, on a crowded machine.

**How it showed.** One site had answered 200 to the last four payments. A statement that was then asked of the other had 483 lines of 487.

**Cause.** A site knew only the positions that it had seen itself, and its first node was a few blocks behind. To a caller behind a balancer, a read went back.

**Fix.** On a shared store, a balance or a statement first asks every endpoint how far the log has come. Storing each outcome's position before answering would be exact even for sites that share no endpoint, but would add a commit to every order.

**Test.** `a_site_whose_first_node_is_behind_gives_no_balance_older_than_the_other_sites_outcome`.

**Cost.** On PostgreSQL those reads take one more round trip, and three seconds while an endpoint is silent.
