# 2410. A network's id names the network that it was exported from

**Problem.** After an export, a gateway must read its former store ([A501](bugs/A501-a-gateways-keys-after-an-export.md)) and give new ids ([J501](bugs/J501-ids-repeat-after-an-export.md)). It did both only if its operator remembered a setting, since nothing that a client verifies told such a network from a first one.

| Option | Verdict |
|---|---|
| Demand the setting in every network | Every gateway of 02233261 would stop at its upgrade |
| Put the network into every id | Ids would change at that upgrade, and repeats would not be dropped |
| A field in the ledger's header | It takes a proved read, and a gateway starts with no validator up |
| A link in the checkpoint of genesis | A client that pins a later checkpoint would have to walk back |
| **The end of the network's id** | Chosen, and the only one built. Every checkpoint and every store already holds the id, and only a genesis computes it |

The id's last ten bytes are four of the predecessor's id, and six that are fixed. With the four, a gateway follows the line of exports through its former stores, so the settings for one export do not pass for the next.

**Cost.** Such an id keeps 176 bits of its hash. It separates signatures, while trust rests on checkpoints' digests, which are whole. Any other id looks like one of these once in 2^48.
