# 3141. The ledger enforces the scheme's rules, and the directory shows them

**The problem.** Each payer chose its own time limit, no amount was too large, and a bank that was down could only let payments expire. A member had one BIC, and needed a node.

**Where the rules live.** A gateway could enforce them alone, but a bank that pays with an SDK would pass it. So the ledger refuses, and a gateway only checks early and names the ISO code. The rules and the participants are one more part of the directory's digest, which clients already prove.
A network that sets nothing has the digest and the roots that it had.

| Rule | The choice | What it was chosen over |
|---|---|---|
| Time limit | It shortens a hold between two members | A refusal, which would break every caller that gives a longer time |
| Largest amount | It binds all payments between members, or only holds. A return is exempt | Binding returns too, so that a lower limit would trap money that was paid before |
| Signing off | It stops only new holds for the bank | Stopping transfers, which need no answer |
| A participant's limit | Caps on its account that bind the owner too, kept as the owner's own allowance | A second kind of limit, with its own notes, proofs and days |
| No node | A motion that admits a member with no node key | A dummy key, which a bank would have to keep |

**The cost to a plain transfer** is one comparison with the least of all largest amounts, and one more bit in a test of the payer's flags. Members are looked up only above that amount.

| Instructions in `Ledger::execute`, for one transfer | |
|---|---|
| Before, at 0eb03c4b | 14,385 |
| With the check between reading the accounts and writing them, at 3fa3e575 | 14,482 |
| With the check before either, and a large amount's accounts read twice | 14,445 |

That is 0.4% more, and all three give the same head. They are Callgrind's counts for `transfer_cost 100000 zipf`, cut to 100,000 transfers, in a release build on one thread. Hashing is included, and under Callgrind it has no AVX-512.

**What is left.** All BICs of a member share its UETRs. An ISO 20022 payment between two of them is refused, since both ends would be one inbox. An export lists the scheme, and the governors of the new network must set it again.
