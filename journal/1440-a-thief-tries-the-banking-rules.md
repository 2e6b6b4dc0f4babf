# 1440. A thief tries the banking rules, the standby and the spare stake

Someone who had written none of it tried to steal, overspend and read, where [1290](1290-a-liar-with-a-slow-disk.md) had not. Five attempts worked, and four are fixed.

## Any client could read any balance

[1401](1401-a-service-sees-only-its-own.md) searched the bytes of every answer, but an *outcome* is an answer too. Queuing takes no funds, and a set credited its payees before it debited its payers. So a client queued
a huge payment to its victim, and settled it. It got `Overflow` if the victim's balance and holds would pass 2^64 − 1, and otherwise `InsufficientFunds`. That gives the figure in 64 tries, at no cost and with no line in the access log.

| Option | Verdict |
|---|---|
| Refuse to queue more than the supply | Several payments in one set add up |
| Test the funds first | Not enough. The index said *which* payer was short. So whoever knew of a queued payment that its payer could not afford offered it money that did not exist, and bisected that |
| **Test the funds first, and name no payment** | Chosen. A resolver reads the balances anyway, and meets this only when one has just fallen |

A payee can still learn what its payer lacks, but only by really paying it that much.

## A stolen approver's approvals outlived its key

Replacing a stolen key ended what the thief had queued, but not what it had approved. So an insider with the spender's key could still pay, after the bank had followed the runbook. An approval's digest now takes in the approver's key, as a queued payment's terms do.
Allowances stay, or each routine rotation of an owner's key would stop its services. The runbook now says to check them.

## Spare stake could be counted twice

The ledger's games of absences never declared spare stake, and the models keep it constant. With governors who change it within their margin, a minority reached a third in 4 games of 1,200, and in none of 1,200 without spare stake.

In each, an honest member asked for stake during a roll call, and the governors raised the spare stake on the strength of it. That close had not called the new stake, so it could not find it missing, and yet it spent the new allowance on others.
Our first guess was the opposite: that lowering the spare stake frees a margin that is already spent. But games that never used a freed margin failed too, 2 of 1,200.

| Option | Verdict |
|---|---|
| Tell the governors not to count on such stake | They may for a ceiling, and cannot tell when a roll call opens |
| Refuse a rise during a roll call | It needs no state, but a motion would fail by chance |
| **A close goes by the least since its roll call opened** | Chosen. It is one field, which is 0 in old history |

6,000 games then passed, those four among them. The models still keep the spare stake constant.

## Whoever carried `standby.json` could read every bank

Its proofs cover only the node key, and the operator was told to check only that and the addresses. With the courier's own credential or certificate in the file, the operator signed those onto the ledger, and that credential reads all.
A signature by the node key would still rest on a comparison by eye. So `standby sign` demands the digest that `standby init` printed.

The runbook that calls a standby off also left its admission valid, if that had not been sent. It now voids that too.

## What is left: H141

A resolver groups a deal's legs by their hash, and takes the group only if it hashes to that. One more payment that names the hash, even an honest duplicate, hides the deal. Trying subsets takes exponential time, and nothing else in a leg says whom
it expects. A cure would put the other payers' accounts in each leg.

## What held

| Target | How it was tried | Result |
|---|---|---|
| An index that the first release wrote | 151 entries by it, and 107 by this code, 45 of them full batches | The old lines are the same. Feeds from either side of each stride verify, as does a statement of 46,293 lines |
| The parallel audit | A bit changed in each of 48 requests over 1.9 MB. About half of the files also had a later forgery, and were cut short | Each named the first forged position |
| Proofs of records, in three SDKs | Reading | The caller's own range fixes the leaves' places and number, and no root is older than the one before |
| Sealing and signers in Python and Java | Reading | They bind what Rust binds, and check the commitment |
| Caps, approvals and freezes, through holds, netting and returns | Reading | Each debit is tested when it is made, and a hold gives back only to its own day |
