# S5017. After an export, the guides' key for an acceptance was dead

**Found by** a tester of the clients.

**How it showed.** The SDKs' guides accepted a hold under `accept-` and its number. A network from an export keeps the keys and numbers its holds anew, so a new hold's acceptance was unknown.

**Fix.** The three guides add the network's id or the hold's expiry to that key, and the guide to paying says why. It costs nothing.

**Test.** Each SDK's check runs its guide's example. Only the tester's script does so across an export.
