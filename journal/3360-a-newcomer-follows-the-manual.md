# 3360. A newcomer follows the manual

[The rewritten manual](3340-a-manual-for-a-newcomer.md) accepts a page only when a reader who is new to Epochal completes its task from it. This reader was a model that had read neither the source nor the journal. It used the release build of 1bd784cf, on one machine, with ports of its own.

The network for the operator's pages had TLS, three governors and four founders from `bank.toml`. A fifth bank joined by hand, and a sixth from `bank.toml`.

| Page | Accepted as it stood? | What was mended |
|---|---|---|
| README, first-payment | Yes | Which ports a localnet takes |
| paying | Yes | A batch refuses other columns, and a reference is no free text. The error of a `void` for a key that had paid ended in "nothing was done", and now says that the key may have paid |
| payroll | No. A spreadsheet's file was refused three times | A section on such files. A short file gets no results unless you ask |
| gateway | Yes | What the events' step shows. The second gateway logs into the terminal |
| iso20022 | Yes | A delivery's `cursor`. The guide's own statement has `ITBD` and `ITAV`, where the page named only `CLBD` and `CLAV` |
| rust (read against the code, not compiled) | The snippets, yes | The table of errors claimed to be whole, and lacked `Rejected`, `Trust` and `Renewed`. The bundler's `Stopped` |
| connecting | Yes, with guesses | Where the files go. `trust show` does not try the key. The usual credential cannot read even its own balance |
| deploying | Joining, yes. Founding, with guesses | Which files the genesis is assembled from, and that their order numbers the banks. A founder must still sign, and be given its BIC |
| membership | Yes, with guesses | The example's stake was above the ceiling. Step 6 repeated what `validator enrol` does, and belongs to the offline way. A second node on one machine needs ports |
| governing | No | A governor's credential needs `--read-all` |
| storage, and runbooks' "Replace a disk" | Yes, for a backup and for an empty disk | |
| runbooks, with the whole home lost | No | See below |
| monitoring, follower ("Running one") | Yes | |

**The lost home.** The runbook said to join without an application. That works by hand, but it drops the settings and the index of statements, and does not fit a `bank.toml`. Restoring the files that the manual says to back up failed too. They lack `trusted.checkpoint`, so `bank run` took the home for a new founder's, and advised `genesis founder`. Renewing trust first mends that, and the runbook now says so. The list of files also lacked `made-by-bank`, without which the home silently stops following `bank.toml`.

**Mended in the product.** `bank run` now [recognises such a home](bugs/N1101-a-restored-founder-was-told-to-found.md), `validator enrol` [checks the ceiling first](bugs/N1102-enrol-met-the-ceiling-after-the-money.md), and a localnet [refuses port 0](bugs/N1103-a-localnet-on-port-0.md).

**Not tried.** trial.md and the follower's "Try it" as they stand, Grafana, the pages in a browser, the offline way to join, and the gateway's `through`, which that build lacks.

## The second reading

SECURITY.md, verifying.md and client-files.md lose no promise, limit or step of 1bd784cf. Two other pages had changed their meaning:

- In the known issues, T1's conditions had become sufficient where they were necessary. K211 had lost that each leap counts, and C704 said more than before.
- upgrading.md had the step that needs release 0.3.0 after the step that removes it. Following them in order could let a key of 0.2.0 pay again. The short way from 0.2.0 also demanded checks that cannot pass there, and skipped the steps before protocol version 3.

`the_guides_to_paying_work` keeps both old assertions and adds one. `every_link_leads_somewhere` has the same rule, over more files. `manual.rs` is looser in one way: prose may name the first words of a command that a guide's test runs, as it already could for a runbook's. Every command that a page shows must still be run by some test.
