# 1900. Only a nonce is a tag, and an old folder skips its past

**Problem.** Journal 1760 let a reference stand for a key's tag, and had every folder read its client's whole past. A tester showed that references are passed on from payment to payment (S317), and that the past may be too long (S318), refused (S311) or gone (S319).

| Option | Why not |
|---|---|
| Undo the search | A lost folder would pay again in silence |
| Ignore references | Every lost key of an earlier release would pay again |
| Give up the search when time runs out | The longer a client's past, the likelier a second payment |
| Start an earlier release's folder at the present floor | It may be a backup |
| **The tag is always the nonce, a reference can only raise doubt, and an earlier release's folder starts at its lowest reservation** | Chosen |

Only the last was built. The file `began` says from which sequence the folder's requests have tags. Below it, the same payment with the key's reference may be an earlier release's or a coincidence, so the key is unknown. From there on, a reference means nothing.

Each signing drops the reservations below the floor and leaves the floor reserved. So the lowest line of `reserved` is the floor at the folder's last signing, and whatever a backup lacks lies at or above it.

**What it costs.** A keyed request is up to 16 bytes longer, and has a deadline in the year 9000 if it had none. An earlier release's folder does not find what another folder paid before that last signing, just as in that release.
