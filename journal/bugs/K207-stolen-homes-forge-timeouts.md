# K207. Stolen homes could forge timeouts and undo a receipt

**Found by** a review of the cosigner (journal 1085). In its scenario a leader gives a receipt and dies, and three honest validators then commit a rival.

**Cause.** A timeout was signed by the Ed25519 key alone, which is whole in the home. So thieves could make a TC that hid a committed block's QC.

**Fix.** From protocol version 3, a timeout also has a share of the split BLS key, and a TC is made of those shares. [Journal 2020](../2020-timeouts-need-the-cosigner.md) has the design and its cost.
A network stays exposed until its governors allow version 3.

**Test.** `homes_that_are_stolen_while_their_keys_sit_cannot_undo_a_receipt`. It now also runs with the cosigners' halves, and must then fork. `spec/ordering.py -s` is the model.

**What else a home signs alone.**

| Message | What a thief gains |
|---|---|
| A proposal | Nothing for agreement, since the model lets the adversary lead every view. Two of them are evidence: [N402](N402-a-stolen-home-frames-its-bank.md) |
| An answer to the roll call | The seat, from the next close: [N401](N401-a-stolen-home-answers-the-roll-call.md) |
| A timeout with a false share | Others give up on a view, which is always safe. They ignore that seat's timeouts for the epoch, as they do its votes after a false one |
| A claim to stand in, a report to a starting node, a claim to hold the history | What a Byzantine validator gains by them, since they rest on the node key |

So a stolen home still counts as faulty until its node key has been replaced.
