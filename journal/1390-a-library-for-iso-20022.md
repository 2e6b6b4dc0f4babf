# 1390. A message is a tree of texts, checked by a library's types

**Problem.** The gateway must pass on every element of a payment, refuse a bad one by its element's name, and write only what is valid against ten official schemas that the project does not hold.

| Library | Amounts | Versions | Release build, processor time |
|---|---|---|---|
| `mx-message` 3.1.4 | `f64` | CBPR+'s subsets: one transaction to a message, and no pacs.028 | 85 crates, with a workflow engine. Stopped after ten minutes on a busy machine |
| `open-payments-iso20022-pacs` 1.0.10 | `f64` | Only later ones, such as pacs.008.001.12 | 25 crates, 190 s |
| `rust_iso20022` 0.1.6 | Text | 4 of the ten, and whole families or none. Its metadata has no lengths or patterns | 105 MB of source. Not built |
| `mx20022-model` 0.3.2 | Text | 3 of the ten | 8 crates, 109 s. Unoptimised, as tests build it, 39 s |

The first two were the expected choices. A double cannot hold 18 digits, so either would change large amounts on their way through.

**Choice.** The messages of one year share their parties, agents, accounts and remittance data. So `mx20022-model`'s pacs.008.001.08 and pacs.002.001.10 check those components for all seven messages that a bank sends, and `shape.rs` lists the outer levels by hand.
`quick-xml`, which the binary already had, parses. It does not recurse, which matters since another bank chooses the bytes. The tree is what travels; the typed values are dropped once they are checked.

The library alone would not do. Serde's XML readers skip unknown elements and take any order, and the types check neither dates, the notation of numbers, nor limits on repeats. A strict deserializer over the tree adds those, and knows the path of each flaw.
The library is young, so nothing rests on its reputation: `crates/iso20022/check` makes messages from the official schemas, damages them, and compares verdicts with `xmllint`. On 28,000 messages, 19,651 of them invalid, they differed only by the gateway's own rules, and all 39,435 that it wrote were valid.
Its first run found one mistake in the hand-written list. The 28 pacs examples of the package `cbpr-usage-rules` found another: CBPR+ sends pacs.004.001.09, whose mandate lies one level higher.

Validating against the schemas at run time would be less code, but the gateway would then check nothing until an operator had fetched them.

**4,096 bytes.** Each transaction is sealed alone, with what its header said of it, and without layout or prefixes. The smallest examples take 0.6 to 1.0 KB. Those with every element take 10 to 21 KB, and 1.1 to 1.5 KB in gzip, though their texts repeat more than real ones would.
A transaction with 300 distinct invoice numbers fits, and one with 1,500 is refused. Compressing all would shorten the log, but plain XML is what an overseer's `epochal details` can show. Spreading one over several entries would let a payment be half delivered.
