# N501. A node key's first answer was taken on trust

**Found by** the engineer who made the second attempt at N401. It was never in a release.

**Cause.** Only a genesis named cosigners. Any other node key was bound to the cosigner of its first answer, so a thief who answered first took the seat.

**Fix.** The operator names the cosigner, or the member's sitting key introduces it. See [journal 2520](../2520-no-first-answer-on-trust.md).

**Tests.** `a_stolen_home_cannot_give_the_first_answer_after_the_move_to_version_4`, `a_member_with_no_seat_answers_only_once_its_operator_has_named_its_cosigner`, and `endorsing/FirstAnswerIsTrusted` in the model.
