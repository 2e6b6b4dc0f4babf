# 3150. Testing the scheme and the follower

A tester who wrote neither read the code, ran both guides as they stand, and tried the suspicions on localnets with a real PostgreSQL and Chromium.

**Six bugs,** B1051 to B1056 in [bugs](bugs), all fixed. Most lay where a new rule met an old feature: caps and allowances, limits and the export, statements and a new network, balances and a change of BIC.

**What held.**

- Today's cut-off was moved nine times, through zones from UTC−11 to UTC+14, and a daily cap kept its count. A day that had ended could not be moved.
- The network was halted across a cut-off. The motion that waited to put it off was refused, and the audit gave the same roots.
- That day had 23,000 transfers and two open holds, and PostgreSQL crashed in it. Its three pages joined up, it opened where the day before had closed, and the follower had the same balances and each row once.
- The largest amount stopped a hold, a queued payment and a row of a batch.
- Markup, SQL, a formula and a zero byte stayed text in the page, the tables and the exports. Of 25 variants of `follower.toml`, 19 were read and six were refused with their cause.

**A day's end stays out of `/v1/events`.** Programs book each item there as a line, so a new kind would break them. It would also need a cursor, which is a place in the log, and the feeds that the gateway copies do not have the day's end. `/v1/days/DATE` and the webhook give it with no day missed.

**`bench/day` ran twice with seed 1,** on a machine with a load of 200 to 460. The statements and the operator's tables agreed both times. Both runs failed in the change of members: `epochal join` gave up within seconds on an endpoint that did not answer, although it had `--timeout 3min`. That is not fixed.
