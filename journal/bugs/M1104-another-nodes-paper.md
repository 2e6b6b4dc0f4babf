# M1104. Another node's paper repointed a gateway

**Found by** a tester of deployment ([3170](../3170-testing-a-banks-deployment.md)). No release had it.

**How it showed.** A `node.json` of another bank or network among a gateway's papers replaced the first endpoint of its profile.

**Cause.** The step took any paper of that name.

**Fix.** The paper must have the `api_url` that `bank.toml` gives the node. The step reports any other, and goes on with the last one that it took. Comparing node keys would have refused a key's rotation, and done nothing for a first paper.
A paper that is forged with the right URL is still believed, so the guide still says to guard the folder.

**Test.** `a_new_gateway_brings_back_nothing_that_was_revoked_and_none_follows_another_node`.
