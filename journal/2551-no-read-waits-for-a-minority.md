# 2551. No read waits for a minority

**Problem.** A tester of the gateway froze one validator of four. An acceptance went from 140 ms to 3,200, and a search from 5 ms to 3,100 ([V701](bugs/V701-a-frozen-validator-delayed-reads.md)).
Before a denial or an empty page, the SDK asked every endpoint for its ledger head, and waited for all.

| Option | Verdict |
|---|---|
| Let an acceptance go on as soon as its hold is copied | In a trial it took 105 ms. Searches and denials still waited |
| Stop once enough to vouch have answered | A profile of one endpoint would then hear only that one, where the committee exposes it today if it lags |
| A short grace for the rest | Every call would pay it while one validator is frozen |
| **Stop once enough have answered, and the rest are a minority by number or by stake** | Chosen |

One question at a time is left open for the rest, so a slow honest endpoint still raises the position for the next call. If all were, they would pile up at a frozen one.

**A second fault, found on the way.** For an answer with all that is final, only the profile's endpoints were told to ask a quorum. Yet listed endpoints counted when they stood in for departed ones. Now an answer counts only if its node asked a quorum.
Beyond seven endpoints, the listed ones are told to do so only after 300 ms, or if the last poll needed them, since it takes a message from all to all.

**The rest of this kind.** We read the clients, the command and the gateway for other places where heads are counted, or a silent minority is awaited.

| Place | What we did |
|---|---|
| Each call without a stream waited 700 ms for a frozen first endpoint, since its policy ended with it | The Rust SDK asks an endpoint that was overtaken for its status, and ejects it after a second of silence |
| A second opinion on sequences waited 500 ms for a frozen endpoint, every time | It is ejected, and then comes last |
| Half of the endpoints could hold up a poll by sending checkpoints slowly | A poll that has found enough ends 6 s after it last asked anyone |
| The command asked the endpoints about waivers one after another | It asks all at once. It still waits once for a silent one, since one honest "no" must be heard |
| Half of the listed endpoints, by number, can decline a call | Left. They must all be tried before any honest one, in a random order, and only while the profile's own do not answer |
| In a halt, half of the profile must hold a log | Left. No quorum is serving then |
| A new client searches 16 endpoints at a time for its digest, and gives each call 3 s | Left. It matters only for a profile with more than 16 frozen endpoints at its head |
| A new process gives the last of its endpoints 200 ms to tell of a close, and up to 3 s if only half vouch | Left. That wait is [the defence](2550-a-quorum-vouches.md) |
