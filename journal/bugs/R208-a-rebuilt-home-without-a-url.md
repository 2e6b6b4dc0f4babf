# R208. A rebuilt home refused its clients, and showed another bank's status

**Found by** a tester of the operator's tools.

**How it showed.** After the runbook's `join`, each call got "that token was made for another endpoint", and the profile named only the peer.

**Cause.** With a certificate of its own and no address, `join` left `api_url` unset.

**Fix.** `join` takes the host from the node's seat, as founding does. With no seat and a certificate of its own it demands `--api-url`, which the runbook now gives.

**Test.** `a_rebuilt_home_takes_its_url_from_its_seat_and_any_other_must_be_given_one`.

**Cost.** An observer that joins with `--tls-certificate` must add `--api-url`.
