# 1781. One check of the history, for `backup` and `verify`

**Problem.** `backup` believed manifests and the archived position, and `verify` looked for no gap in a home at all. Four bugs came of that: R201, R202, R207 and D206.

`completeness.rs` now answers for both. An entry counts if the folder holds it, the node's archive lists it, two public archives that the node relies on show it, or the governors waived it.

Waivers are in the state, which only recovery can open, and `verify` must write nothing.

| Option | Verdict |
|---|---|
| Report every gap, waived or not | `verify` would fail for ever after a waiver |
| A second, read-only recovery | Two pieces of code that must agree |
| Restore into a scratch folder | It needs room for the whole history |
| **Run recovery over a copy-on-write view in memory** | Chosen. Memory holds only what recovery would write |

`backup` checks the archive by a listing, since reading terabytes each night would have operators turn it off. `verify --archive` reads every byte.
