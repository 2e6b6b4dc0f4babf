# A bank from one file

## The problem

Someone who launched a scheme from the documents counted 44 steps to found four banks, 15 to seat a fifth, and 17 more for each gateway. The commands failed when they were run twice, one edited
`config.toml`, and the image has no shell with which to get a file out. So no tool could run them.

## The design

`epochal bank` keeps no list of steps. Each part compares the file with its home or with the ledger's proved state, and does what is missing. For that the SDK learned to read a member's credentials.

| Question | Options | Choice |
|---|---|---|
| Where are the keys made? | All on one control machine, which suits Ansible and Secrets. Or each where it is used | A cosigner's key with an empty record is a validator that can sign twice, and a central node key invites a second copy. So those two are made in their homes. Only the gateways' keys, which replicas must share, are in a folder of their own |
| How does a pod learn its cosigner's key? | Trust on first use, a new exchange of public keys, or today's pairing file | The pairing file. `kubectl exec` needs no shell, so `bank show` gets it out |
| Who talks to the ledger? | The node's machine, the gateway's, or both | The gateway's, since opening an account takes the client's key. With both, two files to sign would race for the operator's sequences |
| `apply` alone, as an init container? | Or a `run` that keeps applying | Both. Papers arrive over days, and a change of callers must reach a running gateway, which an init container cannot do |
| Who owns `config.toml`? | Move credentials and seeds to a second file, or write the file from `bank.toml` | The second. A tool manages `bank.toml`, which nothing edits. A `config.toml` that a tool manages directly is still edited by `invite` and `credential --home` |

**Signing takes two rounds, and we found no way to one.** The settlement account and the stake name an account, which has no number until the client that the first round registers has opened it.
The request for the seat is signed before the money is there and sent later, or there would be a third. With that, joining and paying take six commands if the gateway shares the node's machine, and one more for each machine of its own.

`run` never signs, even where it could reach the operator key. It would list a credential again a minute after its operator had revoked it.

## What failed

- The first steps gave up at any error, so a damaged paper would have kept a seated node down after a reboot. A step now says that its part is ready before it turns to the papers.
- A founder's home counted as finished before it had its public file, whose proof of possession cannot be made again. The file is now written first.
- Running the chart's commands as the image's user, on files with a Secret's owner and mode, showed that the gateway could not have read its key in any pod. The node had long allowed its own group, and the crate `keys` had not.
- A step that had nothing to wait for rested a minute, and one of its inputs was not watched. A test that took 79 s showed it, and now takes 17.
- A localnet's validators could not invite anyone, since they had no `api_url`.
- The check of the alerts kept its samples in the system's folder, so each run saw those of the runs before.

## How it was checked

A test follows the guide's page on separate folders, and counts its commands. Another founds a network of two from files, over TLS, and joins a third through kills at successive syncs and sends.
A third kills a first run at each `write` and each `fsync`, and demands that the next run finishes it with the same keys.

[The guide](../docs/operate/containers.md) says how far the chart, the compose file and the units were checked. No pod or container was run.
