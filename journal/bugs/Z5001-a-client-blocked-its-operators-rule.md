# Z5001. A client blocked its operator's approval rule

**Found by** a tester of the ledger's rules and of access, on 2f0f3bd6.

**How it showed.** A client granted 112 allowances whose keys shared the buckets of its account's approval rule. The operator's `RequireApproval` was then `too_many`, and the client paid with no approval. It could do the same to another client's allowance, and a plain flood did as well. The operator's caps on an account, which came later, had the same fault.

**Cause.** Allowances and approval rules shared one hash table, with no salt, and it was the only table with no shares.

**Fix.** From protocol version 5, what the operator sets goes in a table of its own, and a client's allowances take the same share as its other notes. Shares alone would not do, since five clients together can fill a bucket. A salt would not stop the flood. The other tables let a replaced key's notes give way, and this one does not, since an allowance stays in force after that. The cure also works where a table was filled before the move.

**Cost.** A payment under an allowance or a rule may search two tables. A plain payment reads neither. Protocol version 4 keeps the fault, since its rules cannot change. Five clients of one bank can still refuse a sixth an allowance, which the operator can then grant.

**Test.** `no_client_can_take_the_room_for_its_operators_rules_even_before_the_move_to_version_5` and `a_clients_allowances_leave_room_for_another_clients`. Each shows the fault under version 4 and its absence under 5.
