# 083. Planted bugs that can be run every day

**Problem.** `plant` gave each bug to every test in alphabetical order until one failed. That took about 13 core-hours for 150 bugs, so
it was seldom run, and the last run was stopped after 101. Two of those were missed, and two rules of voting were no longer caught by any scenario.

**Options.**

| | |
|---|---|
| Try the quickest tests first | Not built. It needs a table of times, and still pays for every test that is quicker than the right one |
| Each bug names its test, and only that counts | Not built. A change of timing moves bugs from one random seed to another, and each move would read as a miss |
| **Try the test that caught it last, and search only if that passes** | Built. It is as strict as before, since any test of the suite still counts |

The names are in a file of their own, which `plant --record` writes, so that they do not collide with edits to the bugs. A test that fails is
run again with no bug planted, which replaces running the whole suite that way. A test that runs out of time catches nothing.

With 205 bugs, all were caught. The run took 15 minutes of processor time on a busy 32-core Xeon, or two and a half minutes on six threads, and
about 12 minutes of processor time to build. Divided among four other machines it took 105 s, nearly all of it two tests that wait for a warning that never comes.

**Names go stale quickly.** Of the names that were taken from earlier runs, several no longer held after a few hours of other changes.
Most of those were random forgers or seeds, which meet a given rule by chance. So forged QCs, TCs, times and requests, and improper first and last blocks,
now have scripts in which the test plays the leader, block by block. Eight more names went stale with the next few changes of timing, and six of those bugs
have scripts too. Others still rest on a seed, so expect a few searches after any such change.

For a while two bugs were no longer caught by the scenarios that were written for them. By one, a flood of reads shuts out a light reader. That reader
came together with the flood, and passed it in an earlier fair queue, so the scenario now also gives the flood a head start.
By the other, a leader charges nothing for a turn. Its scenario passed once the first window had been made smaller, and we guessed that little then queued at the leader.
In fact two floods of 512 were served whole before the honest 256, which is exactly the fair fifth. The scenario now also looks at the share halfway.

Two later bugs, about silent servers that are near and about words that a start leaves dirty, were also given to unit tests. No scenario had caught them
when the search was stopped, after about two minutes. The scenario of the silent servers turned out to be covered by two defences, and a further bug breaks both.

**The two misses** were about public archives. Members vouched for a range that they had not checked, or that only one archive held, and no entry was lost,
because a later check found the missing volume and made them keep their own copies. That second guard holds only while someone still has a
copy. A new scenario asserts the first: the archived position stops at the volume.

**The two rules of voting.** Without "a vote descends from the last", a script now forks the log. Two blocks at one height would be evidence, and every voter
would time out at once, so the leader starts two branches of one view at *different* heights, one of them on a QC that it hid in an earlier view.
We set out to fork the log without "the justify is an ancestor" too, and could not; nor does the model. A justify of the same view that is no ancestor
would need a quorum to vote on two branches, which the first rule forbids, and one of an earlier view commits nothing. Its script therefore asserts only that no QC forms.
