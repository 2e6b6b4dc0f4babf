# 149. B7: keys that retired long ago stopped a client or an observer that had kept up

Also found as A8 and G14.

**How it showed.** Three trusting periods after the founders retired, their rival to epoch 1 was still a conflict.

**Cause.** The pinned checkpoint never moved.

**Fix.** The light client records when it took each checkpoint, by its own clock, and pins one that it has held for a trusting period, in all three languages.
A forger states the time and the period, so neither may hasten that: the longest period of all that are held counts. A checkpoint that is dated ahead expires a period after it was taken,
or a client that heard a forgery once and slept would wake with it pinned.

**Test.** The two `keys_that_retired_…` tests, `a_forger_cannot_have_its_checkpoint_pinned_by_the_time_or_the_period_that_it_states`, and three scenarios in `sdk/vectors.json`, which every SDK runs.

**Cost.** The trust file has a new layout, and no longer grows without bound. A party that hears only forgers for a whole trusting period pins their history, and needs a digest.
