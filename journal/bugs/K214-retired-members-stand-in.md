# K214. Retired members can stand in for endpoints that have departed

**Found by** a reader of the journal's caveats. Once a client's endpoints have departed, two members with half of the stake and retired keys can vouch for a closed epoch. A member can also make an address depart, by listing it and unlisting it. Both are now reproduced.

**Cause.** A client that outlives its endpoints must believe somebody else, and the directory does not prove whose an address is.

**Why it is open.** For the first part, the client sees the same if half of the committee is honest and the rest are down. Asking for two thirds would gain nothing, since forgers have a quorum's keys already. For the second, an address could stay while any member lists it. That lets one liar stop every client whose banks move, and does not protect an observer's address, which nobody lists. A fix needs an endpoint to tell the client whose it is while it is up, and a new field in `NAME.endpoints`. That has been neither modelled nor built.

**Test.** Two tests in `crates/client/tests/sdk/committee.rs` are expected to fail.

**Cost.** Nothing has changed.
