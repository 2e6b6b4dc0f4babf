# 1286. A second look at credentials, the freeze's proof and the bundlers

Someone who wrote none of these tried to break them, and read the tests that had been changed. The holes in who vouches are in [1285](1285-the-committee-stands-in.md).

## Found

**One member could decline a call alone.** A client takes one listed endpoint of each seat, so that no member counts twice. But a member in the profile can list a second address. With the others down, its two refusals gave `Declined`, which is not final but
means "several nodes". A client cannot tell whose a given endpoint is, so it cannot drop the second. Counting only given endpoints would make every malformed call wait for its deadline once the founders have gone. So all three SDKs count the given and the listed apart,
and take the larger count. The tests of Rust and Python failed first. Java had the same rule, and has a unit test of the new one.

**The Python SDK called the path that a member listed.** A member could thus have clients post to a path of its choosing, at any server with TLS that they reach. It now uses only the host and port, as the others do. The member still chooses those, and SECURITY.md says so. Refusing private addresses
would shut out banks on private networks.

## Nothing found

| What | How it was checked |
|---|---|
| A token at another bank, or a listing of another's URL or certificate | The existing tests, and reading. A member that claimed an honest node as its observer would give that node its own audience, but `AddObserver` needs that key's proof |
| Revoked, expired and removed members' keys | The existing tests with four real banks, and reading. The cache of verified tokens skips only the signature, and not the refusal |
| A node that omits, replays or swaps the freeze's leaves | The first two had tests. New ones, in Rust and Python, put true leaves of the same root in the wrong places, since Rust remembers which leaves it has verified. Java was only read |
| A bundler that pays twice | Reading all three, with no new test. Each signs a transfer in one place, sends only what is stored, and afterwards resends the same bytes |

A key that two members list stays valid until both have revoked it. That gives a Byzantine member nothing, since it could list a new key for the same holder.

## Whether changed tests are as strict

| Change | Verdict |
|---|---|
| 629717b5: the stale-balance proxies replay the old leaves too | As strict, and needed. With new leaves the answer would fail for its proof, and not for its age |
| 629717b5: `extremes` proves the freeze for each client, where it did for each member | As strict for all that a caller can ask. A member with no client is no longer covered, and has no balance to show a freeze |
| 629717b5: the `governors_freeze` tests | Stricter. They assert the account, the listing and both parts. The fenced call that Java's `RenewalTest` lost is now part of `balance`, which it still fences |
| db645562: onboarding expects no founder in `config.toml` | As strict. It is still an exact list, and a new test shuts a removed founder out |
| db645562, f0d615b8: the fixtures switch following off | The assertions are as strict, **but those tests no longer run the default**, and the mock forgers served no directory. That is how the holes of 1285 passed. `sdk/committee.rs` now forges against the default, in Rust only |
| ba8e4480: `checker/src/receipts.rs` and `honest.rs` | No check is lost. All six findings remain, and resends are still compared. Two offers with one sequence and index are now a finding, where one hid the other. A `PartlyRefused` is compared by index, and the fixture works that out with code of its own |
| 4d3fba0c: the laggard is 520,000 entries behind, and was 510,000 | **A little looser.** The assertions are the same, but it pins the limit of 500,000 to within 4%, and did to within 2%. A node in that band replays, which costs only time. The bound in `slow_disks` is tighter |
| 7c298a45: `serving && !ready`, for `ready` | Stricter. `serving` is what `ready` meant |
