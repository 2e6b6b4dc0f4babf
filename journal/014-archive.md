# 014. The archive holds our own files, and we keep their hashes

**Problem.** History must leave the disk and still be served, from a store that may lose or change it.

**Options.** This was settled by argument; neither loser was built.
- *One canonical format for the network,* cut at fixed positions, so that banks could share an archive. Every segment would be
  encoded again, and reading it would take a second code path.
- *Our own files, with each answer proved against the log root.* That catches a false entry, but not an index that hides a
  request, and a proof may draw on several segments, so it does not say which one is bad.
- **Our own files, and a local manifest** with the BLAKE3 hash of every 512 KiB. An archived file then reads exactly like a
  local one, damage included, and no other code knows the difference. A 64 MiB segment's manifest is under 5 KB.

`epochal verify --archive` has no manifest. It hashes every entry up to a checkpoint or a certificate instead.

**What "durable" means.** The segment passes a full check, the put returns, every byte is read back, and the manifest is
synced. `object_store` does not sync a local folder unless it is asked to, so we ask. A manifest alone is not enough after a
restart, since the operator may have pointed the node at another bucket: the archive must list the segment too.

**A backup takes no snapshot and no lock.** It copies the pages and then the log, newest segment first. That is no worse than
what a power loss leaves, so ordinary recovery makes it whole and checks the root.

**A failure.** Four validators at 5,000 transfers a second for 90 s, with `--segment-kib 2048 --keep-segments 1`, an epoch every
15 s, a kill, a restore, a wipe, and at 70 s a kill of all four. At a4d89ed, with a load average near 350 on 32 cores, the log
held about as many entries as were offered, but 40 s after the load 40,320 clients' transfers were still waiting, and 13 a
second were being answered. We did not profile it. Each resend was then looked up alone, and fetched its own chunks.

Now a batch of lookups makes one pass over the indexes, is proved in the order of the log, and shares nodes and chunks. On a
local disk, 4,096 receipts scattered over 1,000 blocks take 372 / 355 / 488 ms together, or about 100 µs each; alone, one takes
200 to 780 µs. The same run then passed with nothing unresolved, a longest gap of 1.4 s, and 29 to 32 MB left in each `data/`. But
the load average had fallen to under 75, so that run does not show that the cause is gone.

**What it costs.** Each byte crosses the network twice. An old receipt fetches several chunks for the sake of 200 bytes. Each
bank's archive is its own, so a leaver still waits until its successors hold the history themselves. S3 is tested against
`s3s-fs` on loopback, with signatures and multipart uploads; its latency across a real network has not been measured.
