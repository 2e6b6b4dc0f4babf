# R703. Seats that are away slow every state sync

**Found by** [a search](../2562-heads-minorities-and-shared-rates.md) for places that count heads.

**Cause.** A committee serves the state no faster in all than 32 seats would, so each of 150 seats served at a fifth of its rate. That held even when only twenty were up, and the other 130 needed the state.

**Fix.** A server counts only the seats that answer and say that they can vote. A liar that says that it cannot vote can raise a server's rate only to what its operator has allowed.

**Test.** `twenty_seats_of_150_serve_the_state_at_their_full_rates_while_the_rest_are_away`.
