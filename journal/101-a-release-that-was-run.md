# 101. A release that was run, and a port that can be scraped

**Problem.** There was nothing to install. The binary was 117 MB and did not know its commit, and the systemd unit had been linted but never
started. Whoever could scrape `/metrics` could read any balance from the same port.

## The release

`make dist` names its folder only after every part has been run. It takes about six minutes, most of them in the optimised build, so it is no part
of `make test`. The binary is 25 MB, the package 7 MB and the image 13 MB.

| Question | Choice | Not chosen |
|---|---|---|
| How does the binary know its commit? | `make dist` passes it in the environment, and refuses a tree with changes | A build script, which would relink the node after every commit |
| What is the image built on? | Nothing: the binary, the libraries that it links, and the certificate authorities | A base image, which needs a registry and brings a shell. A static binary, which cannot load a PKCS#11 module |
| Where is the package tried? | In a new Debian, booted by `systemd-nspawn` | On the build machine, which has every dependency already. In a chroot, which never starts the unit |
| Does an upgrade restart the node? | No. Only its operator can tell whether the quorum can spare it | Debian's custom, by which unattended upgrades at many banks could stop the network |

**Wrong guess.** That `cargo cyclonedx` lists what is linked. It listed 19 crates more, `ring` and `quinn` among them, which only tests or unused features
ask for. A bank's scanner would have reported their flaws as ours. The list is now cut down to what `cargo tree` shows.

## The admin port

| | |
|---|---|
| A second port for metrics alone | One more setting to get wrong, and a Prometheus on the same machine reaches both |
| No look-ups outside a localnet | Safe, but operators lose a tool that they have |
| **Look-ups take a token of the client API** | Safe by default, and a token gives nothing there that it does not give on the API. The port has no TLS, so the token needs a tunnel |

Transfers are counted on the replica's thread as they commit. A request notes how many it holds when it is parsed, so nothing is decoded twice.
The archive's lag is read from the store at each scrape. A gauge that the archive's thread set would stand still when that thread hangs.

## The console

The banner shows the lost-quorum section of `docs/operate/runbooks.md`, which is built into the node, so the two cannot drift apart.

**Found by looking.** With three of seven validators down, the page said that 66.7% of the stake was short and drew all of it red, since nobody votes
in a halt. It now draws those that are timing out apart from those that are silent, and says how much must come back: 9.5%.
