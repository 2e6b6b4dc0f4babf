# 2521. A masked proposal key

**Problem.** Proposals are signed with Ed25519, whose key was whole in the home. So a thief could sign two blocks and have the bank slashed ([N402](bugs/N402-a-stolen-home-frames-its-bank.md)).
A first attempt signed them with the split BLS key. That put a pairing before every vote, and failed a test of latency.

**The change.** A thief who reaches the cosigner can have two votes signed in any case. So it is enough that the home does not hold the key. The node stores the Ed25519 seed under a one-time pad, which is a hash of the cosigner's half of that key.
The cosigner sends it with a new half and with the reading that opens a session. Every proposal and timeout already waited for that reading, so no message is added and no block waits longer. Only a stand-in's claim did not wait, and it is now sent when the session opens.

| Choice | Why |
|---|---|
| The mask is a hash of the cosigner's seed, and not its unused 32 bytes | The mask passes through buffers that nobody wipes, and no byte of an erased half may stay in memory. The cosigner's files do not change, and a half that 486dc0ef made has a mask too |
| `keys/` keeps its format's number | The tag that told a whole key from a split one has a third value. A keyring with no masked key is byte for byte what 486dc0ef wrote |
| Keys are masked only once the keyring's checkpoint names version 4 | No rollback is possible from then on in any case |
| A founder's key file is always masked | The version is not known when it is written. Under version 3 the node stores the key unmasked at its first session |
| A false mask bars the key | The public key is stored, so the node notices. It then asks for a new key, as if it had lost this one |

**What is left.** The key that sits in the first epoch of version 4 was stored unmasked before the move, so the upgrade ends with one more close. A thief of the node's *memory* can still frame the bank.

**Not built.** Two proposals could stop being evidence, which would narrow P44. The cosigner could sign each proposal too, which changes the form of blocks and of evidence.
