# 1050. An amount means one sum, or is refused

**Problem.** A decimal point decided the unit: `100` was cents and `100.5` was euros. A spreadsheet saves `100.00` as `100`, so a batch of `12.5`, `100` and
`1200.75` paid its second row 1.00, with status 0. `2.500` paid 2.50, since trailing zeros were dropped before the decimals were counted. A column `currency` was ignored.

| Option | Why not |
|---|---|
| Whole numbers become major units | Every script that works today would pay a hundred times as much |
| Refuse only a file that mixes both forms | A payroll of round salaries has no point at all, and would still pay a hundredth |
| A `currency` column makes a whole number major | Such a file pays cents today |
| A flag `--unit` for files | Opening balances travel to every bank and auditor, and a flag does not travel with them |
| Allow whole numbers in a currency that genesis did not list | The state cannot tell it from one that was listed with two decimals and no issuer. And `2.50` works there too, so the doubt is as real |

**Choice.** Every new form was an error before, so none can change a sum: `100EUR`, `250minor`, and the headings `amount_major` and `amount_minor`. A bare whole number
is taken only where both readings agree, which is for zero and for a currency with no decimals. A profile may say `minor_units = true` for flags, which is the whole upgrade for a
script. It never applies to a file, since a spreadsheet may have been through that.

**What stays lenient.** Founders who list no currency have named no decimals, and their whole opening balances are minor units. `genesis install` writes `minor_units = true` into their
profiles, where `--amount 100` still pays 1.00. The runbook now lists its currency. Only `assemble` demands a unit of a listed currency's balances: every later reader has the digest, and a founded network's file must still open.
A file that mixes both forms is refused by all. Stakes never took a point, and are unchanged.

**Three decimals.** `1.234` is an ordinary amount of dinars, and is also how Germans write 1234. Refusing it everywhere would refuse nearly every such payment. So it is taken in a flag, and in a file with
commas between its columns, which a spreadsheet with a decimal comma does not usually write. Elsewhere it is refused, and `1,234` always is.

**A miss.** A search of the tests and documents for callers overlooked the command that `localnet` itself suggests. Its test found that.
