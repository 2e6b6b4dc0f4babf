# 1060. What an archive takes from the environment

## The problem

The S3 client was built from the environment, and the config was laid over it field by field. Trials against a small mock showed two leaks.
`AWS_ENDPOINT_URL_S3` is a field of its own in the library and outranks `endpoint`, so the ledger went to the environment's store. And a public archive with
its own keys was sent the node's `AWS_SESSION_TOKEN`. Reading the library showed more of the kind: the key for SSE-C, `AWS_REGION` over `default_region`, a table's keys going
to the environment's endpoint, and the machine's role going to whatever endpoint a public archive has.

The same trials showed that nothing was archived beside `lost+found`, beside a key such as `log//readme.txt`, or under Object Lock.

## Options for the settings

| Option | Why not |
|---|---|
| Clear the two fields | It leaves the other four cases |
| Ignore the environment once a table has any setting | The example config has the endpoint in the table and the keys in the environment, which is how secrets are usually given |
| Try unsigned, and sign after a 403 | Any provider could then ask for the token by refusing |
| **Take the endpoint and the credentials each whole, and lend by purpose** | Chosen |

A lasting key only signs, and the signature covers the host, so a writer may use it anywhere. A session token is sent as it is, so it goes only to its provider.
A table with keys and no endpoint, beside an environment that names one, has two readings, and either can upload to the wrong place. It is refused.

The first test for Amazon's own endpoints was the suffix `.amazonaws.com`. That is wrong: any customer's load balancer has such a name.

## Options for the listing

| Option | Why not |
|---|---|
| List with a delimiter | `log//` comes back as a common prefix, which the library refuses too. In a folder it still fails at a name with a control character |
| List each prefix that the archive uses | The crate would have to know storage's names, and a stray key can have one |
| Our own `ListObjectsV2` | It repeats the library's addressing, signing and retries |
| **Filter each page before the library parses it, and use `read_dir` for a folder** | Chosen |

Checksums are on by default, since a missing one stops all archiving. Some stores that imitate S3 are said to refuse the header, so it can be switched off. None of this has been run against a real provider.
