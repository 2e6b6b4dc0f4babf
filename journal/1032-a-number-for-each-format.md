# 1032. A number for each stored format

**The problem.** The first release's data must open in every later one, and a release must refuse what a later one wrote. A survey found three files that could not
say what they were: public volumes, `backup.list` and a node's `trusted.checkpoint`. It also found three places that took a later number for something else:

| Where | What happened |
|---|---|
| A public archive's request index | Any error counted as rot, so the publisher overwrote a later index with its own |
| A manifest, on a second upload | Likewise, and the segment was uploaded again |
| A trust file, an exported log, an audit's state | "It is not a trust file", and the like |

**Where a volume's number goes.** Members compare volumes byte for byte, and the header has a fixed size.

| Option | Why not |
|---|---|
| In the object's name | Every read would ask for two names, and an older node would take the later volume for a missing one |
| At the end of the header's padding | Older readers would still work, but a later format with another header would have to keep that offset |
| **The first 16 bytes** | Chosen. A header has room for 64 peaks and never has that many, so no entry moves |

An old volume begins with a count of peaks below 65, so it cannot be taken for a stamp. The number is followed by its complement. Without that, one flipped bit would turn rot,
which is mended, into a later format, which is left alone for ever. A later volume makes its archive count as out of reach, which any archive can bring about anyway.

Old volumes are not rewritten, since a bucket may forbid it. A member builds the true volume in the format that the archive has, and compares that. It costs one more small request for each volume.

**Left without a number.** Receipts, evidence and the outbox are the protocol's encodings, which three SDKs share and the protocol version governs. The index for statements
is derived from the log, so another layout is rebuilt.
