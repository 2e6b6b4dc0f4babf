# 600. V43: a preferred endpoint kept a reader behind

**How it showed.** As [518](518-a-follower-that-is-kept-behind.md) says: true pages of one entry held a follower of the log to a few entries a second, and full pages
that came just in time did the like to a feed or a statement.

**Cause.** A client preferred an endpoint for as long as it answered in time, and never compared how much each gave.

**Fix.** One rule, in all three SDKs, for the log, feeds, statements and lists of accounts. After four pages and a second of waiting, a reader puts its next call to
another endpoint too, at random and in the background. If that *trial* gives over twice as many items a second as the reader has been getting, its endpoint *leads*: it is asked first and alone,
for as long as it gives full pages in time. So it loses no race to a liar's short page. The reader's rate is its mean since the last trial, so a liar gains nothing by being quick for one call.
A reader is known by where its next page begins, so this also serves a program that passes its own position to each call.

A reader's first page has no rate to go by. If it is [scant](515-a-scant-page-wins-no-race.md), the reader waits for a trial, for half its deadline at most, and takes the longer page.
Later scant pages of the log are not refused, as those of a feed are, since an honest one is short where a file of the log ends.

**Tests.** `test_pages_of_one_entry_do_not_keep_a_follower_behind` passed as it stood. It now runs on a network with no closes, since one could retire the proof of the slow endpoint's page. `a_follower_leaves_an_endpoint_that_begins_to_drip` is in each SDK, with
`test_full_pages_that_come_just_in_time_do_not_slow_a_statement`, `following.rs` and `pagesOfOneItemDoNotOvertakeASlowKeepersFirstPageOfTheLog`.

**Cost.** A reader with several endpoints reads and verifies one page more for every four, and for each second, at most. A liar can still hold it back for some seconds each time that it has caught up, or to half of
an honest endpoint's rate. One that wins a trial at the head of the log can delay the next page by a second, though it is not the preferred endpoint.

[720](720-a-quicker-endpoint-left-lines-out.md), [721](721-a-silent-endpoint-held-a-first-page-up.md) and [722](722-a-late-page-earned-time-to-stall.md) mend what it broke.
A close that retired its proof [wasted a trial](878-a-close-wasted-a-trial.md). A leader's last page is taken even if it is scant.
