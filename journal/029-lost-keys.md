# 029. Replacing a lost key

## The problem

The runbook for a lost or stolen key had two rows that said "nothing replaces it": a lost operator key, and any
governor's key. Governors are named once, in genesis, so over the years their keys could only be lost or stolen, until
too few were left to admit a member. We found it by reading the runbook. Nothing here is a matter of speed, so there are
no measurements.

## A governor's key

| Option | For | Against |
|---|---|---|
| A governor rotates its own key | like an operator's | no help once it is lost, and a thief who goes first keeps it for good |
| A motion, at the threshold | no new machinery | genesis allows 1 of 3, and then one stolen key replaces the other two |
| **A motion, at the threshold and a majority** | a minority can lock no one out | with two governors, a lost key cannot be replaced |
| Motions that add and remove governors, and change the threshold | the most general | nobody has asked for it, and each needs a rule against being left without a threshold |

Replacing a key voids its open approvals, since a thief may have made them. The motion's name includes the key that it
replaces, so that an approval left over from one replacement cannot count towards unseating the successor. No two
governors may share a key, as in genesis.

A reviewer who had not written it attacked the rule, and found no way for a minority or a thief to lock the others out. Two
lesser findings went into the runbook: if a governor goes back to an old key, approvals left over against that key count
again; and nobody proves possession of the new key, so a typo that all approve can end a threshold of n of n for good.

It adds a motion and a refusal, and changes nothing in the state's layout. The protocol version stays 1, because no
network has been founded with it. Later, such a change must wait for a version that the roll call has agreed on.

## An operator key

An operator can give any of its member's clients a new key. So whoever can replace an operator key can spend the
member's money and set its stake, and governors must be able to do neither.

| Option | Why not |
|---|---|
| Governors replace it | they could take any bank's money |
| The same after a delay, in which the old key can object | they could take the money of any bank that is not watching, and a thief would object |
| Governors and the node key together | the node key is online, and often with a hosting firm. Today it can spend nothing |
| A recovery key, named beforehand | sound, but against loss it is only a second backup. Against theft it would help, and it changes each member's record |

So a lost operator key stays lost, and the runbook says what can still be done. A recovery key is the one to build if
banks ask.
