# 2800. What a shared key agreement and shorter details would show

A pacs.008 cost its payer's gateway 187 µs to seal and its payee's 76 µs to open, nearly all in X25519. Its request had 1,688 bytes, of which 1,200 were XML. The proposal was to share one key agreement for a second, and to compress with a fixed dictionary. This entry was written before either was built.

The promise is P69: only the two banks and the overseer can read sealed details. The observer to fear is a validator, who reads the log and may also be a customer of either bank. It already sees each payment's sender, accounts, amount, reference, reason code, time, readers' keys and exact length.

## Compression

A payee often chooses a part of the text, such as the reference on an invoice or a request to pay. The payer's name, address and account stand beside it. That is the setting of CRIME: a right guess compresses better.

A script tried it on raw deflate with a preset dictionary. It knew the bank's part of a German IBAN, chose the remittance text, and saw only lengths.

| Option | A made-up pacs.008 | The account's last ten digits |
|---|---|---|
| No compression | 1,200 to 1,450 bytes | Not found |
| A general compressor with a fixed dictionary | 270, in an earlier trial | **Found in 19 of 20 tries, with 366 payments each** |
| The same, padded to 32 bytes | Up to 31 more | **Found in 20 of 20, with 10,300 payments each** |
| The same, padded to one length for all | The longest text's | Not found, and nothing is gained |
| Codes for the markup alone, padded to 16 bytes | About 340, by counting | No guess changes the length. Chosen |

Padding was the first guess, and it only raises the price, since the attacker lengthens its own text until a guess tips it over a block's edge. An entropy coder with no back-references is no cure either: it makes the length depend on the letters.

The chosen code replaces runs of tags, and copies each value byte for byte. Every run begins with `<`, which XML does not allow in a value. So the length is the sum of the values' lengths and a number that follows from the markup, as it is today, and it is then rounded up. Nothing that a value says can change it. The one exception is a UETR that equals the entry's public reference, which takes one byte.

Two runs include values, `CLRG` and a count of 1, which every sealed payment has. Free text that is not XML is copied, so its length shows at most how many such tags it quotes.

A reader stops unpacking at 4,096 bytes, so a sender gains no way to cause work. It gets the very bytes that were sealed, so no program that reads details changes.

A transaction of over 4,096 bytes is still compressed with gzip before it is sealed, as it was, since it would not fit otherwise. Its length depends on what it says, as it always has.

## One key agreement for a second

| Option | Verdict |
|---|---|
| One HPKE context for each reader, and its exporter | Each reader gets another secret, so each payment needs its key wrapped for each: 48 bytes a reader that no bundle can share |
| The context's own `seal` | Its nonces are a counter, so a reader must open in order, and two copies of a machine's memory would use one twice |
| A series announced once in the log, and named by later payments | Smallest, but a receipt would not open by itself, and one waived entry would close many |
| One random key, wrapped for each reader by single-shot HPKE as today, from which HKDF derives each payment's key | Chosen |

That is the construction of the AWS Encryption SDK's cached data keys, and of age's file key: a wrapped key, a random salt for each message, and HKDF. The primitives are the libraries'. The wire format and the ledger's check of the readers do not change, and the first 260 to 370 bytes of a series' seals are equal, so a bundle can state them once.

| Question | Today | In a series |
|---|---|---|
| Who can read? | The readers that the seal names | The same. A series serves one sender and one exact set of readers' keys, so a third bank, or a key that was replaced, opens nothing more |
| What can be linked? | Sender, accounts, banks and time are public | Also that two payments between the same two banks were sealed by one process within a second. A delayed request so shows roughly when it was sealed. Nothing links customers, since the series does not depend on them |
| Do equal texts show? | No | No. Each has a random salt, and so its own key |
| Is a key used twice? | No | Only if 64 random bits collide within one second, for the very same operation, which HKDF also takes. A counter would repeat after a snapshot of the machine |
| What does one payment's disclosed key open? | That payment | That payment. HKDF cannot be run backwards to the series' key |
| Can a third party check a disclosed key? | Yes, against the commitment | Yes. Each ciphertext begins with the hash of its own key. This costs 32 bytes, and the first draft left it out |
| Can two readers be shown different texts? | No, by the commitment | No. The seal's commitment is to the series' key, in a domain of its own, so it also fixes which of the two forms a seal has |
| Can details be moved to another payment? | No | No. The network, sender, reason and operation go into the key and the associated data |
| Forward secrecy against a reader's stolen key | None | None |
| Against a theft of the sender's memory | The texts in flight, and all that its bank's key opens if it holds that, as a gateway usually does | Also the seals of the last 1.25 s. A timer erases the key even if no more is sealed, and a forked child begins its own series |

The last row is the one real cost. A ratchet would close it, but a reader would then hash up to a series' length to open one seal, at the sender's choice. The texts of that second are mostly in the same memory anyway, since their calls have not been answered or their buffers not reused.

A reader remembers a series by all the bytes that it was unwrapped from, with its sender and network. Going by the commitment alone would let a sender make a seal that opens at a gateway which has seen the series, and not at one which has just started.

## Which programs write it

Only the gateway does, and only under protocol version 4, before which every program of every bank has been upgraded. A reader needs no flag: one key agreement serves to try both forms. Seals of the first form open for ever, and binary texts still get it.
