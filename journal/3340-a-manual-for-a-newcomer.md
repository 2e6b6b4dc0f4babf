# 3340. A manual that a newcomer can follow

## The problem

A review of the design found that many pages had become a private dialect. The documents had been kept short on purpose, and each fix added its condition to a sentence that was already there. The result was true and could not be read. One example, whole: "`?new=true` passes only the requests that the same call, without it, was told of."

Size was not the fault. The manual was about as long as TigerBeetle's, which is easy to follow. Three other things were:

- Forty pages lay in one folder, and several had three readers. The guide to the gateway served a programmer, an operator and someone in the middle of an upgrade.
- A release was named by its commit, and the steps of an upgrade were 55 KB of changelog, in the order in which they had been written.
- There was no tutorial, and most pages used a dozen terms before any was defined.

## The options

| Option | Verdict |
|---|---|
| Cut the rare cases | Refused. They are promises and limits, and a bank meets them on its worst day |
| Keep each page, and only unpack its sentences | A programmer would still read of fences and key books before webhooks |
| Move the rare cases to the journal | A guide would depend on a diary |
| **Split by reader, put the common task first, and keep every clause** | Chosen |

The guide to paying became four pages and a part of a fifth, and grew from 20 to 32 KB without its links' targets. The gateway's became three and the rest of that fifth, from 26 to 38 KB. The formats became three pages: the bytes, the checks on an answer, and a client's files.

Releases are numbered 0.1.0 to 0.4.0. The first three all print 0.1.0 as their version, so the guide to upgrading tells them apart by the protocol number on the same line.

## How no clause was lost

For each old page, a script listed every code span and number that its successors lacked, and every sentence that shared under 62% of its words with each pair of new paragraphs. Each was then read. Nearly all were rewordings, and four facts were put back. The method cannot see a sentence that keeps its words and changes its meaning.

## What keeps it so

- The check of links moved from the process tests to the tidy tests, which take seconds. It now also covers the pages and headings that errors and alerts name.
- A tidy test refuses a link to the journal, a bug's name or a commit's hash in a guide.
- The tutorial's commands are run, and the lines that it says they print are compared.

## What the rewriting found

- The old guide to paying told the reader to name four endpoints, above an example that had three. The SDKs' guides said three.
- SECURITY.md said that it described protocol version 3, and described version 4.
- `outbox import --earlier-networks`, without which an import stops after an export, was in no guide.
- The help of `migrate` spoke of "the release before", though it serves only release 0.1.0.

No test can tell whether a page is clear. Only a new reader who tries its task can.
