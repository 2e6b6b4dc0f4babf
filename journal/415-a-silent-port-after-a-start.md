# O4: a client port that is silent after a start

Seen once from outside, at a load average of 131 to 205 on 32 cores. [552](552-rests-that-kept-sockets-unread.md) has its likely cause, and the fix.

**How it showed.** `outsider promises -script chaos-seats -seed 2027`, at 4470b947, broke P37 1,241 times. A validator was restarted at the end of a storm of faults. For the next ten seconds it answered
few calls: about 1,200 took over six seconds, and most of those, `get_status` among them, ran into the client's limit of eight. Meanwhile it voted and entered two epochs. It logged
"loaded the credentials" 7.7 s after "started", where its first start took about two. The checker was itself late by 0.7 s in the whole run. No answer was wrong.

**A guess.** The checker's clients dial again for each call that waits, so a node that starts meets hundreds of TLS handshakes at once. On a starved machine those may fill the threads that serve clients.

**Test.** That script, which does not fix the timing. It passed with seed 1 at a load of 60 to 80, on an earlier commit.
