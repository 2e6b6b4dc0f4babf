# 1040. A renewal fences off every program that uses the trust file

It closes S54, and corrects [894](894-a-long-misled-program-undoes-a-renewal.md), which says "No answer is wrong because of it". That was false. It supersedes the fence of [601](601-a-rival-undid-a-renewal.md).

## The problem

After `trust renew`, a program that had followed a rival for a trusting period still returned a forged receipt. 894's test looked only at the position file, and never asked for a receipt.

The old fence was wider open than S54. It was a checkpoint in the position file, and a program compared it with its own only when it *wrote* that file. So these passed too:

- any answer at a position that the program had saved before, such as a page of the rival's log;
- a program that had not heard of the renewal's close, and so believed retired keys;
- every program after a renewal that cut no position back, since that wrote no fence.

## The options

| Option | Why not |
|---|---|
| Refuse a checkpoint that cannot be compared | An honest program cannot compare a renewal that is a trusting period old, even after a restart. 894 stopped here. A program must tell a new renewal from an old one |
| A random id in the trust file, as format 2 | The first release's Python and Java take a file that they cannot read for damaged, and overwrite it. The id also vanishes when the file is moved aside |
| The id in the position file | That file is written *before* the trust file, so that a rerun after a crash can judge by the old trust. A program that starts in between takes the old trust and the new id (`RecordedFirst`) |
| No id, and only the checkpoint | A second renewal to the same checkpoint is not noticed by a program that started between the two |
| Read the record once a second, or watch it with inotify | Both learn late, so an answer can follow the renewal |
| Let a program that is behind adopt the renewed file | It would jump from a rival to the truth unawares, and its caller would keep the rival's entries. Fetching the checkpoints shows the conflict |
| **A record of its own, read after each answer** | Chosen. The trust file's format stays at 1, and the position file loses its fence |

[The formats](../docs/reference/verifying.md#the-light-client) give the rule. `spec/handover/src/renewal.rs` holds in 86 states, and fails under each of six weakenings. Three of them were not obvious:

- **A match does not cover earlier answers.** Retired keys forge an answer, the renewal comes, and a poll brings trust to its checkpoint before the answer is returned. So a call notes how far trust had come when it began.
- **A starting program reads the record before the trust file,** and a renewal writes them in the other order. Rust's `trust_file::load` and `keep_position_beside` are two calls with any time between them. So there,
  trust that was loaded must also share a checkpoint with the file as it now is.
- **The position file stays locked until the record is written,** or a misled program raises the position again after the cut.

## The cost

One check, as the median of 101 batches of 200 on a busy machine. A call makes two, and one that is made of others two more.

| | Never renewed | Renewed |
|---|---|---|
| Rust, reading the record each time | 1.2 µs | 5.3 µs |
| Rust, with one `stat` | 1.2 µs | 1.2 µs |
| Python | 3.2 µs | 8.9 µs |
| Java | 4.7 µs | 5.8 µs |

10 µs would be a core at 100,000 calls a second, so Rust keeps the record open and compares inodes. An open file's inode cannot be reused, so that rests on no timestamp. Python and Java read it each time.
One check for a batch of answers would be cheaper still. But callers take their answers at different times, and one could then follow the renewal. No whole call was timed before and after.

An honest call that spans both a close and a renewal fails once, as unknown. An SDK of the first release does not notice the record, and has lost the old fence.

## Trying to break it

A localnet of one validator was copied, and both copies ran on with epochs of 2 s: two true histories of one network. Python (three threads), Java (three threads), `log --follow` and a loop of `balance` commands shared one trust file.
Each of ten rounds renewed three times to their own history, and then once to the other. In five rounds that last renewal was first killed at a random moment, and run again.

| | Python | Java | The command |
|---|---|---|---|
| Answers before the switch | 4,526 | 3,813 | 1,622 |
| Failures before the switch | 0 | 4, as unknown; their cause was not recorded | 0 |
| **Answers after the renewal had returned** | **0** of 4,094 calls | **0** of 4,604 | **0** of 36 |

`log --follow` ended with `trust_renewed`, and a new command read the other history, in all ten rounds. No long-running Rust program but the command took part.

Two runs went wrong by the script's own fault, and each showed something. A trust file that is put back from before a renewal, beside the record, is fenced off until the next renewal, as the error says.
And a Python program whose main thread has ended cannot save a position, since `asyncio.to_thread` refuses then.

## What it does not cover

A Rust client that was never given the trust file's path, a trust file that is moved aside and not renewed, and a network file system that shows the record late.
