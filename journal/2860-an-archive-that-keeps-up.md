# 2860. An archive that keeps up

**Problem.** With 25 ms for each request, a node archived and pruned 8 MB/s, which is the log of 38,000 transfers a second. Every request waited for the last, and 128 MiB took 529 of them.
One object in cold storage also stopped all uploads: the first failure ended the round, and the thread then rested for 15 s.

**The roofline.** A segment and its index are 77 MB. Checking its entries against the log's tree before the upload takes about 0.6 s of one core, so one segment at a time cannot pass 130 MB/s even with no delay at all. The target of 200 needs several at once.

| Change | By itself |
|---|---|
| A parity is read back in one request, where each table and run of shards took its own. Objects are read back in up to 8 MiB, from 1 | 529 requests for 128 MiB became 98 |
| That, with two segments at once, which is the least | 43 MB/s |
| Up to eight segments at once, each with up to four parts in flight | 15 segments went up in 7 s from a cold start, which is 165 MB/s, and were read back and pruned in under 2 s more. **That is about 130 MB/s in all** |

The last row is from three runs against a mock of S3 in Python, on a machine with a load of 150, and only one of them waited for the pruning. Its widest round moved eight segments in about 2.5 s. The node's peak memory was 285 to 296 MB. **200 MB/s is not shown.**
What is in the way is that a round waits for its slowest segment, that uploading and pruning take turns, and that the first rounds are narrow.

**The width is learnt.** Eight reads of 8 MiB would all pass the timeout of 5 s on a link under 100 Mbit/s, where the old way worked. So the width grows by one for each large read that takes under half a second, and halves for one that takes over two.
A setting was the other choice, and nobody would have known what to give it. Disks in the simulator have a width of one, so it starts no thread.

A tester then found that even the least width was too much for 2.4 Mbit/s, and made the reads smaller ([D903](bugs/D903-a-narrow-link-archived-nothing.md)). The rate was not measured again.

**Failures.** Each job of a round now runs whatever became of the others, and the thread rests only if nothing at all was done. The scrub keeps the segments that were refused and goes on to the next, so a cold object hides no loss behind it. A cold object whose segment is still on the disk is uploaded again.

**A wrong guess.** A first run with 20 segments gave 13 MB/s. Pruning waits until the state file no longer needs a segment's effects, which takes up to 300 s or 30 million records, and that wait was in the figure.

**Not done.** Skipping the check of the entries would save half of the archive's 1.2 µs a transfer. It is the only check that would catch a bit that flipped before its frame's checksum was made, and the object may become the only copy.
