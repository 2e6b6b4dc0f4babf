# N501. A node key's first answer is taken on trust (open)

**Found by** the engineer who fixed N401. It is the part that the fix leaves, and the model shows it if the thief may have a key before that has answered.

**Cause.** Only a genesis of protocol version 3 names cosigners. Any other node key is bound to the cosigner of its first answer: a joiner's, a new one, a standby's, one that is named again for a new cosigner, a founder's whose file 02233261 wrote, and every one after the move from version 2.
A thief who has that node key by then, and answers first, takes the seat. The bank's node then shows `TROUBLE`, and a new node key wins the seat back.

**Test.** `a_stolen_home_cannot_give_the_first_answer_after_the_move_to_version_3`, which is expected to fail.

**Why it is open.** [Journal 2220](../2220-answers-need-the-cosigner.md) has what was built. To close the rest, the admission and the change of node key would have to name the cosigner, and an upgraded bank's first answer would need its sitting key's signature. None of those was built.
