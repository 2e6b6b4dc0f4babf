# 137. J1: no stake leaves while stake is missing, and newcomers are summoned

Also M2.

**How it showed.** Two validators with a fifth of the stake filled their turns, kept those blocks from two newcomers, and crowded every server. The
newcomers saw the roll call too late, twice. At the second close the members whom they were to replace left anyway. The attackers then had 20 of 50, and
halted the network or forked the log.

**Cause.** A newcomer answered only once its own ledger had committed the opening, and leaders control how soon that is. And a leave waited for missing stake only once.

**Fix.** Two rules, either of which stops that attack.

1. *A validator summons the nodes that it has not heard.* A node answers once over a third of the stake has summoned it, if it has caught up since it started, holds the
   state, and is within 500,000 entries of the summoners. One of those is honest, so the roll call is open. The links are authenticated, so this needs no signature or Merkle proof.
2. *No leave or cut is made while any join or rise is unanswered.* The new motion `CancelJoin` ends the wait. It caps the member: its ceiling follows its stake down until the
   governors set one, or it could cut by one, ask for that back and stay away, for ever. The motion needs no open request, since one could be withdrawn before each approval.

Milder forms of the second rule were considered, and each lets attackers who hold just under a third pass it:

| Allowance | What goes wrong |
|---|---|
| Missing stake of a twentieth is ignored, as it was | 32% becomes 33.7% |
| Leaves may take a tenth in all | 31% becomes 34.4% |
| Absent leavers go | Whoever can make a newcomer absent can make a leaver absent, a few at each close |
| Leaves go as far as the committee that was asked for | The attackers ask to leave too, which lowers that floor, and are held back themselves |

The rule that is left needs no state, and has no constant. It does not bound what Byzantine members gain by rising while honest newcomers are kept out. [Another rule](251-a-join-is-taken-while-another-is-missing.md) does that.

**Tests.** `sim/tests/scenarios/blinded_newcomers.rs` has the attack, with its halt and its fork, and shows each rule alone: a newcomer that gets no block is seated, one that is far
behind or is summoned by a minority does not answer, 33% stays 33% over eight closes, and a cancellation frees a leaver. `ledger/src/epoch/seating.rs` checks the bound for
random stakes and absences. The models are `summons.rs` and `seating.rs`. Both checkers now refuse a leave while stake is missing.

**Cost.** Availability: one absent newcomer, however small, holds up every leave until it answers or the governors act. So does a member that a disaster unseated. A leaver that
switches off meanwhile is a dead seat. Each member with room under its ceiling can force one motion. Formats: the message `RollCall`, the motion, and `sanction` in a member's record.
