# 895. What remains of V43 and V62 breaks no promise

[600](600-a-reader-tries-another-endpoint.md) and [722](722-a-late-page-earned-time-to-stall.md) admit that a lying endpoint can still slow a reader. This is by reading `client/src/paging.rs`, against [the promises](../docs/reference/promises.md).

| What remains | Why no promise is broken |
|---|---|
| A reader is held back for some seconds, or to a part of an honest endpoint's rate | No promise sets a reader's rate. P11 is about submissions, and P37 about a node's own answers. The reader goes on, since a page that is late is also asked of the others |
| A liar wins a trial, or earns time with a burst, and stalls the next page | It is asked alone for half of that call's deadline at most. It then loses the lead, and the same call asks the usual endpoints |
| A close wastes a trial | The next is due after four pages and a second |
| A leader's last page is scant | It is proved to leave nothing out up to its end, and the next begins there, so P10 and P34 hold. Unproved pages have no leaders |

[SECURITY.md](../SECURITY.md) lists the slowing among what an endpoint can do.
