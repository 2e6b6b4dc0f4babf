# 2261. The gateway's leads, and what came of each

Each lead about the gateway or ISO 20022 that [1803](1803-what-testers-tried.md) listed was tried on real processes, and showed. They are G501 to G509 and I501 to I504 in [bugs/](bugs).
The first testers of 02233261 had left these others.

| Lead | Result |
|---|---|
| A folder that lacks its journal, `version` or either `current` starts without orders, or is poisoned | Tried. Each of the four was refused, at the first start and at the second |
| A copy of a running folder that spans a change of journal has a hole, or lacks its manifest | Tried. Three copies were made with `cp -r` around that change, under 64 payers. Each started, and every 60th of 7,355 orders kept its outcome. No copy is known to have straddled the change, so that case rests on `an_old_copy_with_a_later_journal_is_refused_and_each_copy_opens_by_itself` |
| A message that the standby never got is sent twice after a failover | Tried, with a base backup in the primary's place under a running gateway. The log had it once |
| A login with rights to the rows alone cannot start | Tried. It started, and paid |
| A return that gets 400 or 409 has sent its proof | It showed, and is [G509](bugs/G509-a-return-that-got-400.md) |
| SIGHUP kills a gateway | It showed, and is [G508](bugs/G508-sighup.md) |
| No fence follows a restart of PostgreSQL behind a pooler in transaction mode | Such a pooler is now [refused](bugs/G503-a-pooler-in-transaction-mode.md). PgBouncer 1.21 was not tried |
| A void loses to a fence, a site keeps a webhook, an order in doubt vanishes, a lagging site withholds a payment, and camt.053 is quadratic | Fixed earlier, as S407, Q305, E203, Q307 and I210 |
| Statements and `/v1/holds` are built in memory, the page reads queues one by one, and `SSL_CERT_FILE` also counts for webhooks | Not tried. They could cost memory, time or a delivery that is repeated, but neither data nor a right answer |
