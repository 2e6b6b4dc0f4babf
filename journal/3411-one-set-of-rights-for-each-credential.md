# 3411. One set of rights for each credential

## The problem

Five bugs (Z5002, Z5005, Z5006, Z5008 and Z5009) had one cause. A node kept a credential once for the config and once for the ledger, each with its own rights, budgets and name. Some of those were fixed when the entry was made, and a call was held against them only as it began. Whichever entry was found first hid the other.

## The design

- `Listings` is only data. Its one function `judge` gives a credential's present terms from all its listings. A listing speaks for its own member, and can only add to the others. A line of the config for the node's own bank, or for nobody, is the operator's word and stands alone.
- `Auth` keeps one `Access` for each admitted credential, and replaces all of its rights at each review: scope, name, member and log.
- Every read that can wait is held against that `Access` again when its answer is ready.

## Options that lost

- **Have `apply` prove that it holds the credential.** That changes the application and the founder's file, and does nothing for the lines that are already in configs, or for `credential --digest`.
- **Let the ledger's listing replace an invitation.** Then any member that has seen the invited bank's token could list its key with the pay role, and confine it at every node.
- **Close a credential's connections whenever its rights narrow or its share changes.** It needs no check at the answer. But any member can list another's key and revoke it again, and would then cut that bank off every two seconds.
- **Give a moved credential a fresh pool each time.** Two members could move one key back and forth, keep the old connections, and gain a reserved part with each move. So a pool now lasts while any connection uses it, and counts as a holder.

## What it costs, and what is left

A read takes one small allocation and one atomic load more. A submission with a credential that reads all takes nothing more, and is not checked again: it waits only if its sender has signed it.

A line that confines another member's credential no longer confines it if a third member lists the same key with a wider role. That member could read everything for it anyway.

A connection keeps the budgets that it began with. So one that was opened while only a rival listed the key shares the rival's budgets until it is opened again. Its reads are logged under the new share at once.
