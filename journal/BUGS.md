# Bugs and their fixes

Each bug has one entry, which says how it showed, its cause, the fix, the test and the cost. [The known issues](../docs/reference/known-issues.md) list those that are still open.

To find a bug by its name:

- **If the number in its name is above 200,** as in G903, it has a file in [bugs/](bugs) that begins with that name, or with its twin's. The exception is a bug of 0.4.0 that is still open, with a number from 5000 to 5999. Most of those have only their row in the known issues.
- **Otherwise** search the table below. The entries from 230 on were found by attacking the earlier fixes.

[The index](README.md) has the designs that came from fixing bugs, under their subjects.

| | Entry | Since then |
|---|---|---|
| 117 | [D1: replacing disks one at a time erased saved entries](117-replacing-disks.md) | |
| 118 | [D3: nodes vouched for pruned history that they could not read](118-vouching-without-the-archive.md) | |
| 119 | [D2: a shorter copy of a segment overwrote the archive's good one](119-overwritten-objects.md) | |
| 120 | [J3: leavers' stolen keys got them switched off too soon](120-evicted-leavers.md) | |
| 121 | [I6: twelve output options overwrote a secret key](121-outputs-overwrote-keys.md) | |
| 122 | [B10: a backup that had lost files restored as if whole](122-incomplete-backups.md) | |
| 123 | [M8: claims to hold the history outlived a disaster](123-claims-after-a-disaster.md) | |
| 124 | [B2: two faulty public archives destroyed entries, however many were listed](124-named-archives.md) | |
| 125 | [M7: a disaster dropped a transfer that a witness's log held](125-a-witness-without-a-state.md) | |
| 126 | [D12: after a disaster just past a handover, no plan could be made](126-a-disaster-just-past-a-handover.md) | |
| 127 | [M13: a hidden QC outlived its blocks as disks were replaced](127-hidden-qc.md) | |
| 128 | [I11: an archive whose disk was not mounted was made anew](128-missing-archive-folder.md) | |
| 129 | [I10: an archive that was `data/` by another name deleted the history](129-archive-is-data.md) | |
| 130 | [B25: rot in old segments was never noticed](130-scrubbing.md) | |
| 131 | [D9: nodes could not fill each other's gaps](131-gaps-in-turn.md) | |
| 132 | [B12: no node found a receipt once its entry was left to the public archives](132-receipts-in-public-archives.md) | |
| 133 | [E10: a failed export destroyed the last one](133-a-failed-export.md) | |
| 134 | [I9: steps that were "safe to repeat" were not](134-steps-that-are-repeated.md) | |
| 135 | [I8: `data/` could not be a volume of its own](135-data-on-its-own-volume.md) | |
| 136 | [B15: a read-only backup could not be restored](136-a-read-only-backup.md) | |
| 137 | [J1: no stake leaves while stake is missing, and newcomers are summoned](137-no-stake-leaves-while-stake-is-missing.md) | |
| 138 | [J2: retired keys evict nobody](138-retired-keys-evict-nobody.md) | |
| 139 | [C4: a validator that is restored from a snapshot is slashed, or forks the log](139-c4-a-restored-machine.md) | A known issue |
| 140 | [C3: retired keys stopped the sitting newcomers, and the runbook erased their keys](140-retired-keys-stop-newcomers.md) | |
| 141 | [J6: a validator followed a rival to the checkpoint that it had signed](141-a-rival-to-its-own-checkpoint.md) | |
| 142 | [I1: `trust renew` succeeded, and the node ignored the digest](142-a-digest-was-ignored.md) | |
| 143 | [F3: one read of a node's memory gave every voting key that it had erased](143-erased-keys-in-memory.md) | |
| 144 | [I4: anyone could sign for a key of zeros](144-keys-of-small-order.md) | |
| 145 | [I12: whoever assembled the genesis could take a bank's opening balances](145-the-assembler-swaps-a-client.md) | |
| 146 | [J5: a seat moves to a new node key only with its answer](146-a-seat-moves-with-its-answer.md) | |
| 147 | [B6: one member could veto every admission](147-proofs-of-possession.md) | |
| 148 | [I3: one wrong digit in a key locked a bank out for good](148-a-mistyped-key.md) | |
| 149 | [B7: keys that retired long ago stopped a client or an observer that had kept up](149-long-retired-keys-stop-a-client.md) | |
| 150 | [I7: a backup forged with retired keys carried a node past its expired trust](150-a-forged-backup.md) | |
| 151 | [J4: after an outage of the trusting period, a live quorum could not resume](151-a-long-outage-never-ends.md) | |
| 152 | [A6: a node that lost its disk fell back to an anchor that had expired](152-an-anchor-that-never-moved.md) | |
| 153 | [A10: a node that lost `keys/` while it lacked an old checkpoint refused to start](153-lost-keys-after-a-sync.md) | |
| 154 | [D5: one flipped bit in `trusted.checkpoint` poisoned the home, or erased the voting key](154-a-flipped-bit-in-the-anchor.md) | |
| 155 | [M11: a node that is too old goes on serving](155-an-outdated-node-serves-on.md) | |
| 156 | [F8: the seeds that `join` adds expire](156-the-seeds-of-join-expire.md) | |
| 157 | [M15: a removed member is shut out](157-a-removed-member-is-shut-out.md) | |
| 158 | [B16: a longer unbonding period waits for those who had asked to leave](158-longer-unbonding-waits-for-leavers.md) | |
| 159 | [D11: a truncated signing record was taken for the one before it](159-a-truncated-record.md) | |
| 160 | [E1: the Java SDK signed a stranger's counter-transfer](160-accept-signs-no-foreign-terms.md) | |
| 161 | [M5: an exchange paid 94 francs for a hold of one cent](161-accept-names-both-legs.md) | |
| 162 | [G1: an idempotency key paid twice when run again with other options](162-one-place-for-the-outbox.md) | |
| 163 | [M4: a payment was made after it had been called off](163-a-void-calls-a-payment-off.md) | |
| 164 | [G2: the exit status said the opposite of what the ledger did](164-only-the-receipt-decides.md) | |
| 165 | [G5: retired keys were believed though most endpoints knew better](165-a-poll-waits-for-most.md) | |
| 166 | [E3: a payment settled after its deadline](166-deadlines-that-hold.md) | |
| 167 | [E4: a proved closing balance was false](167-a-statement-knows-its-span.md) | |
| 168 | [G7: the command read from before a position that it had shown](168-the-position-is-merged.md) | |
| 169 | [A4: after a start, statements, feeds and lists are old or empty](169-a4-one-read-gate.md) | |
| 170 | [B8: a node that restarts as an epoch ends denies saved transfers](170-b8-a-restart-as-the-epoch-ends.md) | |
| 171 | [A5: a node that has not caught up says that a closed epoch has not closed](171-a5-not-closed.md) | |
| 172 | [G9: two containers kept two payments in one file](172-a-file-for-each-request.md) | |
| 173 | [B9: a node that is cut off denies saved transfers for as long as that lasts](173-b9-a-node-that-is-cut-off.md) | |
| 174 | [G11: one endpoint hid a payment from a feed, and denied every statement](174-ask-the-other-endpoints.md) | |
| 175 | [G13: a running client undid a renewal or a conflict, and `--digest` was ignored](175-a-shared-trust-file.md) | |
| 176 | [M9: an idempotency key paid twice after a kill and a power loss](176-sync-before-a-resend.md) | |
| 177 | [E9: reads that report no epoch or position](177-e9-epoch-and-position.md) | |
| 178 | [A11: a list of accounts is not that of the position that it reports](178-a11-a-list-and-its-position.md) | |
| 179 | [D6: a node keeps and serves a genesis with a peer's false signatures](179-d6-a-signed-genesis.md) | |
| 180 | [M17: made-up signers were named as a proof](180-name-the-proof-that-was-checked.md) | |
| 181 | [E11: an index that has lost one file gives empty statements](181-e11-a-lost-keyspace.md) | |
| 182 | [C1: under a third of the stake censored everyone, by keeping one voter short of blocks](182-kept-short-of-blocks.md) | |
| 183 | [H2: a validator that was down while its peers were replaced refused the new committee](183-a-sleeper-refuses-the-new-committee.md) | |
| 184 | [C2: one small message in each term starved a distant member](184-overdue-lists.md) | |
| 185 | [C5: a validator whose link turned slow never had a request placed](185-a-link-that-turns-slow.md) | |
| 186 | [C6: a healthy but slow network halted for good](186-timeouts-without-limit.md) | Revised by 1341 |
| 187 | [C8: a member could still be starved through each leader's term](187-starvation-through-a-term.md) | |
| 188 | [D4: late but truthful servers keep a state sync from ever ending](188-d4-dawdling-servers.md) | |
| 189 | [L1: one lookup reads the index of every segment](189-l1-one-lookup.md) | |
| 190 | [C7: small messages from admitted peers took over the ordering thread](190-shares-of-the-ordering-thread.md) | |
| 191 | [H4: a replay is judged by its entries, and not by its bytes](191-h4-a-replay-of-batches.md) | |
| 192 | [H3: after one large commit, a node serves its log 32 entries at a time](192-h3-one-large-commit.md) | |
| 193 | [D7: a sync hangs on a commit that only a dead server knew](193-d7-a-commit-that-one-server-knew.md) | |
| 194 | [M12: a wholly new committee in state sync shut out the only holders of the state](194-a-new-committee-with-no-state.md) | |
| 195 | [C9: one slow clock stopped a bare quorum](195-a-slow-clock-in-a-bare-quorum.md) | |
| 196 | [D10: one block can have more effects than any message holds](196-d10-oversized-effects.md) | |
| 197 | [M16: a key that started alike kept a client's requests out](197-names-hold-the-whole-key.md) | |
| 198 | [L4: fetching the old checkpoints costs the square of their number](198-l4-old-checkpoints.md) | |
| 199 | [K20: floods hold a transfer for longer than the limit where processors are short](199-a-crowd-on-eight-cores.md) | A known issue |
| 200 | [F2: a stranger ran a validator out of file descriptors](200-sockets-count-until-closed.md) | |
| 201 | [F1: a stranger's 22 MiB made a node hold 1.8 GB](201-one-refusal-for-a-stranger.md) | |
| 202 | [F7: a node aborted when it could not write a log line](202-a-log-that-cannot-stop-a-node.md) | |
| 203 | [M6: the node's user could take any file when root ran a command](203-from-the-nodes-user-to-root.md) | |
| 204 | [B4: one bank could use another's token everywhere](204-a-token-for-each-endpoint.md) | |
| 205 | [B3: the blocks of failed views filled memory without limit](205-the-blocks-of-failed-views.md) | A known issue |
| 206 | [F4: one token held 45 times the memory that it was charged](206-unread-bytes-are-copied-and-charged.md) | |
| 207 | [M10: rotating observers grew a validator by 10 MiB a minute](207-answers-by-member.md) | |
| 208 | [F5: a node whose disk hung said that it was ready, and grew without bound](208-a-disk-that-hangs.md) | |
| 209 | [D8: one unreadable sector stopped a node again and again](209-an-unreadable-sector-is-damage.md) | |
| 210 | [F6: one token kept all others from receipts and the log](210-a-reader-for-each-credential.md) | |
| 211 | [F10: a stream outlived the revocation of its token](211-a-stream-ends-with-its-own-token.md) | |
| 212 | [F9: 64 idle connections shut the admin port](212-the-admin-port-evicts.md) | |
| 213 | [F11: two seconds of a wrong clock left a node broken, and ready](213-a-clock-that-was-set-back.md) | |
| 214 | [L2: a leader's padded blocks could never be read again once they were pruned](214-entries-of-padded-blocks.md) | |
| 215 | [E5: a statement, the status or a page of checkpoints outgrew a credential's memory](215-answers-that-fit.md) | |
| 216 | [G3: one endpoint exhausted a client's memory](216-what-an-endpoint-can-allocate.md) | |
| 217 | [G4: one HTTP header stopped a Python client for good](217-hostile-headers.md) | |
| 218 | [G6: one false sequence hint left a payment in doubt for ever](218-a-far-hint-needs-a-receipt.md) | |
| 219 | [G10: Python and Java never got past silent endpoints](219-past-silent-endpoints.md) | |
| 220 | [E6: a mistyped mark, or a forged position, stopped every later read](220-a-position-that-can-be-ruled-out.md) | |
| 221 | [G8: after about 1,500 epochs no client could start from a digest](221-search-from-the-newest.md) | |
| 222 | [G15: calls ran for minutes past their deadline](222-answers-that-end.md) | |
| 223 | [F13: a statement went unanswered for over five seconds](223-one-deadline-for-a-page.md) | |
| 224 | [F12: SIGTERM took 90 s while an archive was silent](224-stopping-without-the-archive.md) | |
| 230 | [Q1: a validator whose votes reached nobody could read as voting](230-a-vote-that-never-left.md) | |
| 231 | [Q2: a node went on vouching after it had lost a checkpoint](231-a-lost-checkpoint.md) | |
| 232 | [Q3: a false index in a public archive stopped every node that searched it](232-an-index-that-overflows.md) | |
| 233 | [Q4: a node was whole while its archive refused the bytes of its objects](233-objects-that-cannot-be-read.md) | |
| 234 | [Q5: a leaver's node repeated a release that had been taken back](234-a-stale-release.md) | |
| 235 | [Q6: one member could let every evicted or removed member connect again](235-recalling-the-expelled.md) | |
| 236 | [Q7: an archive that was itself the mount point was filled again on the wrong disk](236-an-empty-mount-point.md) | |
| 237 | [Q8: a node stayed whole while an upload to its archive hung](237-an-upload-that-hangs.md) | |
| 238 | [Q9: lost checkpoints could not be waived](238-waived-checkpoints.md) | |
| 240 | [R1: the node's user could still read root's files, the operator key among them](240-what-root-names-and-what-the-owner-names.md) | |
| 241 | [R2: a recovery gave up a close that a survivor held, or kept its rival](241-a-signed-close-decides-its-blocks.md) | |
| 242 | [R3: the assembler of a genesis could set rules that no bank was shown](242-the-summary-shows-every-rule.md) | |
| 250 | [S1: a newcomer is kept too far behind to answer a summons](250-a-newcomer-is-kept-far-behind.md) | |
| 251 | [S2: a Byzantine join was taken while an honest one was kept out](251-a-join-is-taken-while-another-is-missing.md) | |
| 252 | [S3: a validator that lacked some history could not replace its node key](252-a-node-key-is-replaced-in-place.md) | |
| 253 | [S4: commits stopped if a third of the stake replaced its node keys in place at once](253-a-third-replaces-node-keys-at-once.md) | |
| 254 | [S5: the checker called three right closes wrong](254-the-checker-named-right-closes.md) | |
| 260 | [T1: a validator that missed a close followed a rival that came first (narrowed, and open)](260-a-rival-that-comes-first.md) | A proved limit, since [1521](1521-what-retired-keys-can-always-do.md) |
| 261 | [O1: `trust renew --home` aborted on a node that has an archive](261-a-renewal-with-an-archive.md) | |
| 262 | [T3: strangers made a validator doubt the checkpoint that it had signed](262-strangers-and-a-signed-checkpoint.md) | |
| 263 | [T4: one forged checkpoint erased a voting key](263-one-message-erased-a-key.md) | |
| 264 | [T5: strangers put one another out before any could answer](264-no-time-to-answer.md) | |
| 265 | [T6: a backup led a validator away from the checkpoint that it had signed](265-a-backup-and-a-signed-checkpoint.md) | |
| 266 | [T7: a digest in a profile was not held against the trust file](266-a-digest-beside-a-trust-file.md) | |
| 270 | [U1: a validator that a leader leaves out hears of no commit until that turn ends](270-u1-a-validator-that-is-left-out.md) | |
| 271 | [U2: a restarted validator never recovers while epochs are short](271-u2-a-wait-that-every-epoch-renews.md) | |
| 272 | [U3: an old commit opens the read gate](272-u3-an-old-commit-opens-the-gate.md) | |
| 273 | [U4: pings keep the read gate open for a ledger that lags](273-pings-for-a-ledger-that-lags.md) | |
| 280 | [V1: a feed skipped a payment while the honest endpoint was down](280-a-feed-waits-for-a-majority.md) | |
| 281 | [V2: two of the Python examples paid twice when two ran at once](281-two-runs-of-an-example.md) | |
| 282 | [V3: a command that was given a digest read from before a receipt](282-a-digest-keeps-the-position.md) | |
| 283 | [V4: a rerun that could not find its profile called a settled payment failed](283-a-key-without-its-profile.md) | |
| 284 | [V5: small false hints added up to a sequence beyond the window](284-small-lies-add-up.md) | |
| 285 | [V6: a Python outbox paid again if it could not look at a stored request](285-an-unreadable-request.md) | |
| 286 | [V7: a forged receipt was verified while the only node had not caught up](286-a-receipt-judged-by-a-node-behind.md) | |
| 290 | [W1: a validator that could not vote hid a slow one, and stopped the log](290-a-seat-that-cannot-vote.md) | |
| 291 | [C9: Byzantine validators could hide a slow clock](291-a-slow-clock-that-is-hidden.md) | |
| 292 | [C5: a node whose links had turned slow placed eight requests a second](292-a-distance-that-follows-the-link.md) | |
| 293 | [W2: many small Byzantine seats still keep a needed validator short of blocks](293-kept-behind-by-many-seats.md) | |
| 300 | [X1: an unreadable end of the log passed for a torn tail](300-an-unreadable-end-of-the-log.md) | |
| 301 | [X2: an unreadable sector was archived as wrong bytes](301-no-wrong-bytes-in-an-archive.md) | |
| 302 | [X3: an outage of the disk deleted short files of the history](302-short-files-in-an-outage.md) | |
| 303 | [X4: one IPv6 host could keep everyone from every port](303-floods-from-one-network.md) | |
| 304 | [X5: withdrawn calls piled up on the admin port](304-withdrawn-calls.md) | |
| 305 | [X6: a bank could have another's token sent in the clear](305-a-token-in-the-clear.md) | |
| 306 | [X7: short responses that were not read were charged to nobody](306-unread-short-responses.md) | |
| 307 | [X8: a caller that read nothing could leave streams behind without end](307-calls-from-a-caller-that-reads-nothing.md) | |
| 308 | [X9: a node with a silent archive exited when its clock was set back](308-a-silent-archive-and-a-clock-set-back.md) | |
| 310 | [Y1: a public archive's folder was made anew while its disk was not mounted](310-a-public-folder-made-anew.md) | |
| 311 | [Y2: one output of JSON replaced another, the genesis included](311-json-of-another-kind.md) | |
| 312 | [Y3 and Y7: root kept its rights in a home that another user had swapped for a link](312-a-home-swapped-for-a-link.md) | |
| 313 | [Y4: after a waiver, a liar that answered first planted false signatures](313-a-liar-that-answers-first.md) | |
| 314 | [Y5 and Y6: a public archive's request index could rot unnoticed, or make a search dear](314-indexes-that-rot-or-lie.md) | |
| 320 | [O2: survivors without a quorum stayed at different positions](320-survivors-that-never-agree.md) | |
| 332 | [S6: a harmless join and an old ceiling together passed a third](332-two-gains-that-are-harmless-apart.md) | |
| 333 | [S7: a validator that had missed its peers' new node keys could link to none of them](333-a-validator-that-knows-none-of-its-peers.md) | |
| 334 | [S8: a member that had left could never be shut out](334-a-member-that-has-left.md) | |
| 335 | [What was argued about keys and admissions, and what held](335-arguments-about-keys-and-admissions.md) | |
| 340 | [T8: retired keys stopped a seated validator that had lost its voting key](340-a-validator-without-its-key-was-stopped.md) | |
| 341 | [T9: a third of the stake that is rolled back at once stays silent (open)](341-a-third-is-rolled-back-at-once.md) | A known issue |
| 342 | [T10: a validator that had forgotten a QC helped to bypass its block](342-a-forgotten-qc.md) | |
| 343 | [T11: a founder that was rolled back to genesis proposed twice](343-a-founder-in-the-second-view.md) | |
| 344 | [T12: `credential --revoke` succeeded while the node still took the credential](344-a-revocation-that-was-not-applied.md) | |
| 345 | [T13: the runbook's `set-quota` reset a member's quota of holds](345-a-quota-that-was-reset.md) | |
| 346 | [T14: a huge `clock_drift_ms` made a validator panic](346-a-huge-clock-drift.md) | |
| 347 | [Suspicions about trust and the handover that need no further fix](347-suspicions-that-are-settled.md) | |
| 348 | [T15: without the overdue lists, only luck placed a transfer under a trickle of commits](348-a-siege-that-passed-by-luck.md) | |
| 349 | [O3: each restart began a bare quorum's wait anew (narrowed, and open)](349-a-wait-that-began-anew.md) | |
| 350 | [G11: a feed could skip a payment, and either of two endpoints could hold it up](350-a-feed-is-proved.md) | |
| 351 | [G6: a false sequence from a client's only endpoint left a gap](351-a-window-is-proved.md) | |
| 352 | [G16: an endpoint that served one entry at a time kept a feed behind](352-a-feed-that-is-kept-behind.md) | |
| 360 | [V8: retired keys were believed while the honest endpoints were paused](360-enough-endpoints-must-vouch.md) | N3 is now a stated limit |
| 361 | [V9: a forged receipt was verified on the forger's word that it had caught up](361-a-forger-that-has-caught-up.md) | |
| 362 | [V10: a read was older than a receipt whose position could not be saved](362-a-note-of-the-position.md) | |
| 363 | [V11: one failed read of the position let a stale balance through](363-a-position-that-was-not-read.md) | |
| 364 | [V12: an idempotency key paid twice through a link to the profile](364-a-link-to-a-profile.md) | |
| 365 | [V13: a rerun paid again, or said that it had failed, while a volume was not mounted](365-a-broken-link-is-not-absent.md) | |
| 366 | [V14: a trust file that could not be looked at was taken for none](366-a-trust-file-that-cannot-be-seen.md) | |
| 367 | [V15: two examples sent a request that a power loss could still forget](367-examples-sync-before-they-send.md) | |
| 368 | [K31: two like requests from a hardware module differed by only 16 bits](368-a-nonce-after-the-deadline.md) | |
| 369 | [V16: an audit under a recent pin took quadratic time](369-old-checkpoints-are-walked-once.md) | |
| 370 | [V17: a damaged index of statements waited for an operator](370-a-damaged-index-is-built-again.md) | |
| 371 | [Argued faults of clients that are no longer bugs](371-argued-faults-of-clients.md) | |
| 372 | [V20: a forger that rejected the token got its receipt believed](372-a-forger-that-rejects-the-token.md) | |
| 373 | [V21: one slow endpoint held up every poll](373-a-poll-waits-for-no-dawdler.md) | |
| 374 | [V22: a page with many certificates outlasted a Python call's deadline](374-a-page-of-many-certificates.md) | |
| 375 | [W3: attackers kept timeouts short by closing one epoch after another](375-a-close-resets-long-timeouts.md) | |
| 376 | [W4: rotating observers could grow the queue of claims to a checkpoint](376-claims-without-limit.md) | |
| 377 | [W5: a low `far_entries` led from one state sync to the next](377-one-state-sync-after-another.md) | |
| 378 | [K19, K30 and others: what had been argued about progress, and what came of it](378-delays-that-were-argued.md) | |
| 379 | [W6: attackers kept timeouts short by changing a stake at every close](379-a-change-of-stake-resets-long-timeouts.md) | |
| 380 | [W7: a slow validator that was always an epoch behind was never waited for](380-a-validator-that-is-always-an-epoch-behind.md) | |
| 381 | [Four planted bugs that their tests no longer caught](381-four-planted-bugs-that-were-missed.md) | |
| 385 | [X10: two committees could each adopt a plan](385-a-close-that-no-survivor-saw.md) | |
| 386 | [X11: a plan from a ledger that lacks even the requests to join can fork the log](386-requests-that-no-survivor-saw.md) | Closed by [1020](1020-no-log-goes-on-without-witnesses.md) |
| 387 | [X12: a mount point was taken for a new archive](387-a-mount-point-at-a-first-start.md) | |
| 388 | [X13: a lost checkpoint could be waived only with every entry before it](388-a-checkpoint-waived-alone.md) | |
| 389 | [X14: an outage of the disk still deleted checkpoints](389-a-witness-in-the-page-cache.md) | |
| 390 | [X15: under full load the scrub never came round again](390-a-scrub-that-never-came-round.md) | |
| 391 | [X16: a sync of over 2.7 TB could panic at its end](391-effects-beyond-a-frame.md) | |
| 392 | [X17: an intact checkpoint that could not be decoded was deleted](392-a-checkpoint-that-is-not-understood.md) | |
| 393 | [Arguments about history and storage that needed no new fix](393-arguments-about-history.md) | |
| 394 | [X20: a plan with accepted loss counted signers that an unseen close had left out](394-signers-that-a-close-leaves-out.md) | |
| 395 | [X21: an outage that ended at the wrong moment still deleted a checkpoint](395-an-outage-that-ends.md) | |
| 396 | [X22: once old checkpoints were waived, nobody could start from a digest](396-a-digest-beyond-a-waiver.md) | |
| 400 | [U5: a clock that is behind the log's kept the read gate open](400-u5-a-clock-behind-the-log.md) | |
| 401 | [U6: a flood from more addresses than places kept honest callers out](401-u6-a-flood-from-many-addresses.md) | |
| 402 | [U7: refusals that the caller never read were charged to nobody](402-u7-unread-refusals.md) | |
| 403 | [U8: a node that was starting again lost a SIGTERM](403-u8-a-signal-between-two-runs.md) | |
| 404 | [U9: slow peers took a state sync's whole window](404-u9-slow-peers-take-the-window.md) | |
| 405 | [U10: a waived checkpoint was kept with 4 MiB of signatures](405-u10-padded-signatures.md) | |
| 406 | [U11: a link behind a proxy could be dead for good](406-u11-a-dead-link-behind-a-proxy.md) | |
| 407 | [U12: the config and the statements could be read by any user](407-u12-a-config-that-all-could-read.md) | |
| 408 | [K28: the admin port took a token in the clear from any machine](408-k28-tokens-on-the-admin-port.md) | |
| 409 | [K18, K27 and other doubts: no further bug](409-what-was-argued-and-what-held.md) | |
| 410 | [U13: a resumed sync waited for a commit that nobody knew](410-u13-a-resumed-sync-and-a-lost-certificate.md) | |
| 411 | [U14: a node that knew the view, and not the commits, served stale reads](411-u14-a-view-without-its-commits.md) | |
| 412 | [U15: root kept its rights in a home of its own to which others could write](412-u15-a-home-that-root-has-lent.md) | |
| 413 | [U16: the console's look-ups could not be had through a tunnel](413-u16-a-tunnel-to-the-ports-own-address.md) | |
| 415 | [O4: a client port that is silent after a start](415-a-silent-port-after-a-start.md) | |
| 416 | [O5: no feed while the index lags](416-no-feed-while-the-index-lags.md) | |
| 417 | [O7: a payment that lost every race for a sequence gave no reason](417-a-lost-race-without-a-reason.md) | |
| 465 | [V23: rot that a compaction met stopped the index of statements for good](465-rot-that-a-compaction-meets.md) | |
| 466 | [Attacks on the clients that held](466-attacks-on-clients-that-held.md) | |
| 480 | [T30: a view that outlasted a start's wait for timeouts forked the log](480-a-view-that-outlasts-the-wait.md) | |
| 481 | [T31: a pause or a leap of the clock ended a start's waits](481-a-pause-is-no-wait.md) | |
| 490 | [W20: attackers kept timeouts short by helping only the terms that placed nothing](490-only-empty-terms-are-helped.md) | |
| 491 | [W21: a validator returned in doubt, and Byzantine leaders had turns of minutes](491-a-validator-returns-in-doubt.md) | Revised by 1341 |
| 492 | [W22: a voting key from a backup outlived the checkpoint that retired it](492-a-key-from-a-backup.md) | |
| 493 | [W23: a seed stopped an evicted validator on which it had counted](493-a-seed-that-asked-too-much.md) | |
| 500 | [Z1: a disaster dropped saved transfers if the one survivor with a state had missed two closes](500-a-laggard-several-closes-behind.md) | |
| 501 | [Z2: retired keys put a false history into a disaster plan](501-a-report-signed-with-retired-keys.md) | |
| 502 | [Z3: the backup of a node that lacked history passed as whole](502-a-backup-of-a-node-with-gaps.md) | |
| 503 | [Z4: the search of a public archive gave up on a sender whose sequences were scattered](503-a-search-that-gives-up.md) | |
| 504 | [The last doubts that had been written down, and the checks that are still loose](504-what-the-audit-left.md) | |
| 515 | [V40: true pages of one item overtook an honest endpoint](515-a-scant-page-wins-no-race.md) | |
| 516 | [V41: an old proof held a feed up while its honest keeper was slow](516-an-old-proof-and-a-slow-keeper.md) | |
| 517 | [V42: a load that kept the index behind stopped every feed](517-an-index-that-stays-behind.md) | |
| 518 | [V43: a liar can keep a follower of the log behind](518-a-follower-that-is-kept-behind.md) | |
| 530 | [S20: a retired voting key made a forger a peer, ahead of honest strangers](530-a-retired-key-that-stands-in.md) | |
| 531 | [S21: whoever carried a plan could switch off the signers' check for a later close](531-a-report-that-only-the-signers-see.md) | |
| 532 | [A newcomer in place of another](532-a-newcomer-in-place-of-another.md) | |
| 533 | [S22: after a disaster, a minority that returns first could pass a third](533-a-minority-that-returns-first.md) | |
| 540 | [Every lie once more, and what an overload's ratio measures](540-every-lie-and-an-overload.md) | |
| 550 | [Z10: a disaster plan dropped saved transfers whose entries were spread over two reports](550-entries-in-two-reports.md) | |
| 551 | [Z11: commits forged with retired keys displaced the blocks of a signed close](551-forged-commits-before-true-blocks.md) | |
| 552 | [O4: on a starved machine, the clients' thread rested for seconds without polling its sockets](552-rests-that-kept-sockets-unread.md) | |
| 553 | [Z12: forged commits are kept if the close that retired their keys is given up](553-forged-commits-and-a-close-given-up.md) | |
| 560 | [V50: after a restart, an SDK read from before its own receipt](560-the-sdks-keep-their-position.md) | |
| 561 | [V51: a payment failed on a deadlock that was none](561-a-deadlock-that-was-none.md) | |
| 570 | [S23: a capped member lost its return by missing one roll call](570-a-capped-member-is-not-awaited.md) | |
| 571 | [S24: a member was removed while its successor was kept out](571-a-removal-without-its-successor.md) | |
| 572 | [S25: a gain did not wait for the successor of a newcomer that withdrew](572-a-newcomer-that-makes-way.md) | |
| 573 | [A search of the seating rules](573-a-search-of-the-seating-rules.md) | |
| 580 | [Z13: a disaster plan dropped saved transfers that the reports proved only together](580-entries-that-the-reports-prove-together.md) | |
| 581 | [Z14: a disaster plan contradicted a commit that an honest survivor had reported](581-a-plan-that-contradicts-a-commit.md) | |
| 582 | [Z15: a disaster plan dropped an epoch, and broke the chain of checkpoints, after a close that no report had signed](582-an-unsigned-close-in-the-middle.md) | |
| 583 | [Z16: a survivor that was replaying the log could draft no disaster plan](583-a-survivor-in-mid-replay.md) | |
| 584 | [Z17: an archive kept a checkpoint that a recovery had given up, in place of the recovery checkpoint](584-a-given-up-checkpoint-in-an-archive.md) | |
| 590 | [T32: a clock that was rolled back with the disk cut a start's wait to a second](590-a-clock-that-is-rolled-back-too.md) | |
| 591 | [T33: a validator followed a forged checkpoint although it was offered the true one in time](591-a-rival-that-was-shown-in-time.md) | |
| 592 | [T34: a false sequel to the old epoch was executed without a hearing](592-a-sequel-after-a-stall.md) | |
| 593 | [T35: a leap of the clock ended the wait of a claim to stand in](593-a-leap-ended-a-claims-wait.md) | |
| 594 | [T36: a view that outlasted a start's own ceiling forked the log](594-a-view-of-any-length.md) | |
| 595 | [T37: a slow validator's own return undid the timeouts that it needed](595-the-slowest-seat-returns.md) | |
| 600 | [V43: a preferred endpoint kept a reader behind](600-a-reader-tries-another-endpoint.md) | |
| 601 | [V52: a program on a rival history undid a renewal](601-a-rival-undid-a-renewal.md) | Superseded by [1040](1040-a-renewal-fences-off-every-program.md) |
| 602 | [V53: the command and the Rust SDK showed a position that was not yet durable](602-a-position-that-was-not-synced.md) | |
| 603 | [V54: an outbox told its caller to sign again, while the key could still pay](603-a-key-that-was-told-to-sign-again.md) | |
| 615 | [BUG: a leader reads and decodes all that is forwarded to it](615-a-leader-reads-all-that-is-forwarded.md) | |
| 616 | [BUG: a crowd has the full rate again as soon as blocks are empty](616-a-crowd-comes-back-in-a-lull.md) | |
| 617 | [BUG: K32, a crowd at starved servers keeps a small seat from syncing any state](617-answers-that-all-come-too-late.md) | |
| 625 | [W24: attackers kept timeouts short with handovers that they then abandoned](625-a-handover-that-is-abandoned.md) | |
| 626 | [W25: a validator that could not vote did not say that its disk or executor was slow](626-a-slow-validator-that-cannot-vote.md) | |
| 627 | [W26: a validator with a slow disk did not replay while it kept timing out](627-a-replay-that-waited-for-every-pledge.md) | |
| 628 | [W27: challenges kept timeouts from growing by failures alone](628-challenges-reset-the-time-of-failures.md) | |
| 629 | [B3 and W21: whether a fix is left](629-what-is-left-of-b3-and-w21.md) | |
| 640 | [U17: an index that had lost earlier batches passed for whole](640-a-hole-in-the-index.md) | |
| 641 | [U18: one bad bit in the index hid rows, or ended the node at every start](641-a-bad-bit-in-a-manifest.md) | |
| 642 | [U19: the index of a log that was given up was served](642-an-index-of-another-log.md) | |
| 643 | [U20: four kinds of damage stopped the index at every start](643-damage-that-was-not-recognised.md) | |
| 644 | [U21: an index that failed for a moment stayed down, and the status hid it](644-an-index-that-stayed-down.md) | |
| 645 | [U22: what was damaged in a node's archive stayed so, though the node had a good copy](645-rot-in-a-second-copy.md) | |
| 646 | [U23: `verify` passed a folder without a segment, and an archive without a checkpoint](646-what-verify-passed.md) | |
| 647 | [U24: a leaver is released on the strength of rot that nobody has met](647-rot-that-nobody-has-met.md) | Closed by [1031](1031-rot-mends-itself.md) |
| 648 | [Damage to a node's folder, and other doubts: no further bug](648-damage-that-did-no-harm.md) | |
| 655 | [S1: the log is throttled for a newcomer that lags](655-a-throttle-for-a-newcomer.md) | Superseded by [1010](1010-serve-a-newcomer-faster.md) |
| 665 | [R10: the lab could not change a committee while most of its validators were not running](665-the-labs-governors-named-everyone.md) | |
| 666 | [R11: rows that disagreed with the log gave a statement with no lines](666-rows-that-disagree-with-the-log.md) | |
| 667 | [R12: a leaver was released although an entry had already rotted at all its successors](667-rot-from-before-a-departure.md) | |
| 675 | [Z20: a disaster plan kept forged entries if the close that retired their keys was left out](675-a-close-that-is-left-out-of-the-plan.md) | |
| 676 | [Z21: a report that was two closes ahead had to be left out of a disaster plan](676-a-report-two-closes-ahead.md) | |
| 677 | [Z22: no disaster plan could be made from a state that was older than an earlier recovery](677-a-state-from-before-the-first-recovery.md) | |
| 678 | [Z23: the runbook halted if the only state was on a survivor that the recovery did not seat](678-a-state-that-no-seat-has.md) | |
| 690 | [S40: a gain did not wait for the successor of an awaited member that was removed](690-a-removed-newcomer-is-not-replaced.md) | |
| 691 | [S41: the status did not name the member that held up a join or a leave](691-the-status-names-nobody.md) | |
| 700 | [T40: one stranger with retired keys kept a returning validator from voting](700-a-forger-that-contradicts-itself.md) | |
| 701 | [T41: a validator in doubt followed a forger that no stranger could contradict](701-doubt-shut-out-honest-strangers.md) | |
| 702 | [T42: a voter's restart let a rolled-back validator bypass a block](702-a-voter-that-restarts-just-then.md) | |
| 703 | [T1: two more attempts, which both failed](703-two-more-attempts-at-t1.md) | |
| 710 | [W30: an honest join throttled the log for its whole state sync](710-an-honest-join-throttled-the-log.md) | |
| 711 | [W31: links that kept breaking kept timeouts from growing](711-links-that-keep-breaking.md) | |
| 712 | [W32: retired keys filled the keyring, and stopped the validator](712-retired-keys-filled-the-keyring.md) | |
| 720 | [V60: a quicker endpoint took an unproved statement over, and left lines out](720-a-quicker-endpoint-left-lines-out.md) | |
| 721 | [V61: one silent endpoint held a first page of the log up for 15 s](721-a-silent-endpoint-held-a-first-page-up.md) | |
| 722 | [V62: a late page earned an endpoint the time to stall a reader](722-a-late-page-earned-time-to-stall.md) | |
| 723 | [V63: `trust renew` did not lift the fence of a history that was given up](723-a-fence-outlasted-its-history.md) | |
| 730 | [BUG: K40, a validator that was paused holds up its honest peers' links](730-a-paused-validator-holds-up-honest-links.md) | |
| 731 | [BUG: K41, the overdue lists of a member's observers overdraw their bucket](731-observers-lists-overdraw.md) | |
| 732 | [BUG: K42, a node whose clock leaps overdraws its allowance](732-a-leaping-clock-overdraws.md) | |
| 733 | [BUG: K20, useless blocks are read as fast as they come](733-useless-blocks-are-read-without-limit.md) | |
| 740 | [What the adversary had not drawn](740-what-the-adversary-had-not-drawn.md) | |
| 741 | [Y10: a node key that nobody knows yet stalls a bare quorum](741-a-node-key-that-nobody-knows-yet.md) | |
| 742 | [Y11: an answer with the old node key kept a roll call open for ever](742-an-answer-with-the-old-node-key.md) | |
| 743 | [Y12: two restarts in a row, beside attackers that are heard but sign nothing](743-two-restarts-and-deaf-attackers.md) | |
| 750 | [R20: a leaver was released although a checkpoint had already rotted at all its successors](750-a-checkpoint-that-rotted-before-a-departure.md) | |
| 751 | [R21: a false checkpoint made a disaster plan drop commits that honest reports proved](751-a-checkpoint-that-is-not-at-a-close.md) | |
| 752 | [R22: the reading before a claim did not reach the disk](752-rot-beneath-the-page-cache.md) | |
| 753 | [O10: the waits of two validators of a bare quorum add up](753-two-waits-in-a-row.md) | A known issue |
| 760 | [T50: an old doubt halts a bare quorum (fixed in part)](760-an-old-doubt-halts-a-bare-quorum.md) | |
| 761 | [T51: a rival to a missed close halts a bare quorum (open)](761-a-rival-halts-a-bare-quorum.md) | A proved limit, since [1521](1521-what-retired-keys-can-always-do.md) |
| 770 | [T52: a close that a validator had signed let a false next epoch in without a hearing](770-an-own-close-vouched-for-the-next-epoch.md) | |
| 780 | [BUG: W33, an honest newcomer that was still syncing throttled the log](780-a-newcomer-that-is-still-syncing.md) | |
| 781 | [BUG: W34, with links that keep breaking, one attacker keeps a transfer out of the log](781-broken-links-hold-a-transfer.md) | |
| 782 | [BUG: W35, short epochs keep a very slow executor behind](782-a-slow-executor-stays-behind.md) | |
| 790 | [O8, O9 and O11: long waits on a machine that was starved](790-waits-on-a-starved-machine.md) | |
| 800 | [O3: a validator that was down as its wait ended began it anew (fixed, unless it reboots or is down for longer)](800-a-note-carries-the-wait.md) | A known issue |
| 801 | [Y10: a node key that nobody knew yet stalled a bare quorum (fixed, unless another validator restarts too)](801-a-key-that-a-block-names.md) | A known issue |
| 802 | [Y12: attackers that are heard but sign nothing prolong a restart (narrowed, and open)](802-a-timeout-held-in-the-second-view.md) | A known issue |
| 815 | [T1: the node keys of a third led a validator away from another third (narrowed, and open)](815-a-third-against-a-third.md) | |
| 816 | [N1: a validator that resumed from a snapshot of its memory signed again at once (narrowed, and open)](816-a-snapshot-of-the-memory.md) | |
| 817 | [T50: a doubt lasted until a close, although a quorum had vouched for the validator (narrowed)](817-a-quorum-ends-a-doubt.md) | [T50](bugs/T50-a-wary-validator-cannot-return.md) |
| 818 | [T60: a checkpoint that was named long ago let a false next epoch in without a hearing](818-an-old-word-of-a-checkpoint.md) | |
| 819 | [T61: a hearing that began before a long pause vouched for the time after it](819-a-pause-within-a-hearing.md) | |
| 820 | [T62: votes in a forged epoch proved a false commit under the true checkpoint](820-votes-that-name-no-checkpoint.md) | |
| 830 | [U24: a successor vouched for segments that had already rotted in its own archive](830-rot-in-a-successors-archive.md) | |
| 831 | [R30: the reading before a claim missed rot that later cost entries](831-rot-in-a-segments-first-frames.md) | |
| 832 | [R32: a stray folder in the index ended the node at every start](832-a-stray-folder-in-the-index.md) | |
| 833 | [R31: one wrong answer of an archive had an intact checkpoint replaced](833-one-wrong-answer-replaced-a-checkpoint.md) | |
| 834 | [R33: `verify --archive` listed positions as both proved and unproved](834-proved-and-unproved.md) | |
| 835 | [The seeds no longer wrote a shed page](835-seeds-that-shed-no-page.md) | |
| 845 | [BUG: W34, timeouts did not follow the time that a validator needs to catch up](845-catching-up-is-a-step.md) | |
| 846 | [BUG: W35, a very slow executor replayed for hours where a state sync takes seconds](846-a-slow-replay-gives-way.md) | |
| 847 | [BUG: W40, a state sync never ended if every answer took over 30 s](847-a-sync-waited-thirty-seconds-at-most.md) | |
| 848 | [W26's test no longer met its bug](848-a-test-that-no-longer-timed-out.md) | |
| 849 | [BUG: W41, a validator whose links all broke forgot every doubt each time](849-every-seat-returned-at-once.md) | |
| 850 | [W21: one handover that ends all doubt was built, and not kept](850-one-handover-ends-all-doubt.md) | Revised by 1341 |
| 860 | [BUG: K20, an honest sender's votes are held up after its link has stood still](860-a-link-that-stood-still.md) | |
| 861 | [BUG: K51, an overdrawn observer has its validator's requests dropped](861-an-observer-empties-its-members-queue.md) | |
| 862 | [BUG: K52, repeats of a header refill a sender's bucket](862-a-header-that-counts-again.md) | |
| 863 | [BUG: K50, a replay over a narrow link is sent each page many times](863-a-replay-over-a-narrow-link.md) | Closed by 1261 |
| 864 | [BUG: K20, a bucket for all messages holds up honest relays](864-a-bucket-for-all-messages.md) | |
| 865 | [BUG: K20, liars within their allowance, and a seat that a crowd keeps behind](865-what-the-allowance-left-untested.md) | |
| 875 | [V70: `submit` called a payment failed that its idempotency key had made](875-a-file-called-its-key-failed.md) | |
| 876 | [V71, V75: `trust renew` forgot a true position](876-a-renewal-forgot-a-true-position.md) | |
| 877 | [V72: a liar could earn time to stall a reader, and deny it to an honest endpoint](877-time-is-earned-against-a-backlog.md) | |
| 878 | [V73: a close let a page of one entry overtake a slow endpoint](878-a-close-wasted-a-trial.md) | |
| 879 | [V74: a client cannot find its sequence while most of its endpoints are in doubt](879-most-endpoints-are-in-doubt.md) | A known issue |
| 890 | [BUG: S50, without the governors a lost member holds the others up for ever](890-no-governors-after-a-disaster.md) | Answered by [1021](1021-exporting-a-ledger.md) |
| 891 | [BUG: S51, a newcomer that falls behind throttles the log](891-a-paused-newcomer-throttles-the-log.md) | Fixed by [1010](1010-serve-a-newcomer-faster.md) |
| 892 | [BUG: S52, a tenth of an epoch can be too short for a newcomer under siege](892-a-tenth-of-an-epoch-is-too-short.md) | Fixed by [1010](1010-serve-a-newcomer-faster.md) |
| 893 | [BUG: S53, readmitting a removed newcomer let in those that waited for it](893-a-readmission-ended-the-wait.md) | |
| 894 | [BUG: S54, a program that was misled for a trusting period undoes a renewal](894-a-long-misled-program-undoes-a-renewal.md) | It did give a wrong answer. Corrected and closed by [1040](1040-a-renewal-fences-off-every-program.md) |
| 895 | [What remains of V43 and V62 breaks no promise](895-a-slowed-reader-breaks-no-promise.md) | |
| 905 | [O21: a home was said to be in use when nothing used it](905-a-lock-that-a-fork-kept.md) | |
| 906 | [O9 and O30: after a start or a pause, handshakes held up every call](906-everyone-dials-at-once.md) | |
| 907 | [O8: a burst on a starved host waits for over 30 s](907-a-burst-on-a-starved-host.md) | A known issue |
| 908 | [O11: one restart stalls a starved bare quorum for over 10 s](908-a-restart-on-a-starved-host.md) | A known issue |
| 909 | [The throttle on real processes](909-the-throttle-on-real-processes.md) | Superseded by [1010](1010-serve-a-newcomer-faster.md) |
| 910 | [The soak again, in part](910-a-short-soak.md) | |
| 920 | [Y13: an answer that went stale while it was written kept a roll call open for ever](920-an-answer-that-went-stale.md) | |
| 921 | [O35: a statement that ran out of time gave no reason](921-a-statement-with-no-reason.md) | |
| 922 | [O36: an expected failure in the Rust SDK broke `make dist`](922-a-test-that-broke-the-packages.md) | |
| 935 | [Y30: a challenge from an earlier view let a rolled-back validator bypass a block](935-a-challenge-from-an-earlier-view.md) | |
| 936 | [Y31: a note in a folder that had become read-only kept a node from ever starting](936-a-note-in-a-read-only-folder.md) | |
| 945 | [BUG: W50, a validator that had missed a close seemed slow, and Byzantine leaders had long turns](945-one-outage-leaves-several-catch-ups.md) | |
| 946 | [Attacks on the fixes for W27, W32 and W35, and a longer case of Y12](946-attacks-on-the-fixes-for-progress.md) | |
| 955 | [BUG: V75, `trust renew` forgot a position that its endpoints had not reached](955-a-renewal-refuses-to-forget.md) | |
| 956 | [BUG: R40, a rebuild of the index deleted all that shared its disk](956-a-rebuild-deleted-too-much.md) | |
| 957 | [BUG: R41, a reading that began in one archive vouched for another](957-a-reading-of-another-archive.md) | |
| 958 | [BUG: R42, a bad length in the index's journal made a debug build panic](958-a-bad-length-in-a-journal.md) | |
| 965 | [T70: a rival checkpoint stopped a newcomer that had missed the close which seats it](965-a-rival-stopped-a-newcomer.md) | A proved limit, since [1521](1521-what-retired-keys-can-always-do.md) |
| 966 | [T71: nodes from before and after T62's fix linked, and took each other for forgers](966-old-and-new-nodes-linked.md) | |
| 975 | [A second reading of the changed tests, and an attack on the allowance and the replay](975-a-second-reading.md) | |
| 985 | [An overload with cores to spare](985-an-overload-with-cores-to-spare.md) | |
| 990 | [BUG: O31, small blocks in slow rounds hold a backlog for over 30 s](990-small-blocks-in-slow-rounds.md) | Fixed for slow disks by [1252](1252-a-beat-and-slow-rounds.md) |
| 995 | [The last fixes, attacked](995-the-last-fixes-attacked.md) | |
| 996 | [Two planted bugs went uncaught](996-two-planted-bugs-went-uncaught.md) | |
| 997 | [BUG: Z30, a flood of handshakes from a few addresses makes new callers fail](997-a-flood-of-handshakes.md) | Fixed in 1230 |
| 998 | [BUG: T72, a newcomer in doubt followed the forgers](998-a-newcomer-followed-the-forgers.md) | |
| 1098 | [BUG: H49, a validator is ready before it is whole](1098-ready-before-whole.md) | Fixed |
| 1230 | [Turns and places go by address](1230-turns-and-places-by-address.md) | Supersedes the fix of 906 |
| 1231 | [The API pays by the message, so messages gather](1231-what-a-message-costs.md) | |
| 1232 | [Cached keys stay; verifying once and cheaper queues do not, yet](1232-signatures-and-the-mempool.md) | |
| 1393 | [A gateway's reader saw an event before its index](bugs/1393-an-event-before-its-index.md) | |
| 1460 | [One seat could stop a vast committee](bugs/1460-one-seat-stopped-a-vast-committee.md) | |
| 1461 | [An outage bore out the claim that it had caused](bugs/1461-an-outage-bore-out-its-own-replay.md) | |
| 1462 | [W146: attackers can make a surge by themselves](bugs/1462-attackers-make-a-surge.md) | |
| 1560 | [A node that was paused in the middle of a message blamed its caller](bugs/1560-a-pause-in-the-middle-of-a-message.md) | |
| 1600 | [A second payment and three wrong answers, beside the fence and shared UETRs](bugs/1600-four-wrong-answers-of-the-gateway.md) | |
