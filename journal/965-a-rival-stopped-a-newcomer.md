# 965. T70: a rival checkpoint stopped a newcomer that had missed the close which seats it

It is **open**: the fix below caused [T72](998-a-newcomer-followed-the-forgers.md), and was undone.

It was found by attacking [the narrowing of T1](815-a-third-against-a-third.md), which widened it.

**How it showed.** A newcomer answered the roll call, and was down at the close that seated it. Another validator died. When the newcomer returned, half of the old committee showed it the true checkpoint, and a leaver then showed it a rival.
It stopped, and would not start again without a digest. The quorum needed it, so nothing committed.

**Cause.** A node in doubt stops unless it has a seat, and it judged that by the committee before the close. Until 815 a third was followed at once, so it had its seat before the rival was looked at. It now waits for a hearing, and meets the rival first.

**The fix that was undone.** A node that held a voting key which a close might have seated went on in doubt, as a seated validator does. It followed only what over a third had named, and served no reads.

**Test.** `a_rival_does_not_stop_a_newcomer_that_missed_the_close_which_seats_it`, in `rival_checkpoints/`, is an expected failure. It passed with that fix.
