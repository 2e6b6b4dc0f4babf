# 1213. Limits apply to ordinary payments

**Problem.** One key could empty an account. A bank could cap a service only by giving it an account, which its treasury then could not sweep.

Operations of their own, such as `Draw` and `Sweep`, would have left the plain path alone. But every SDK, the payroll and each reader of the log would have needed them, and an approver must stop the owner's plain transfer in any case. So a transfer
leaves the plain path where it used to be refused as `NotOwner`, or when a spare bit of the account's flags is set. [1210](1210-protocol-version-2.md) has the cost.

- An approval names the spender and the whole transfer, and comes first. A payment that waits for its approval would have needed a second kind of hold.
- Only the operator sets an approver. If the owner could, one stolen key would lift the rule. Sweeps need approval too, or the treasury's key alone would do.
- A hold that is rejected or expires frees its part of the day's cap. Its slot had 15 spare bytes, which hold the client and the day. It frees nothing of a later day.
- In the first design a revocation deleted the allowance. A new grant would then have started from zero, and an old hold's refund would have gone below that. It now stays until the day ends.

**Not done.** No call reads an allowance back. There is one approver, and no m of n. An approver's rule does not add up payments below its amount.
