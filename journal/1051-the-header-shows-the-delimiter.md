# 1051. The header shows the delimiter

**Problem.** Batches and opening balances had a reader each. Both refused semicolons, tabs, a title and a last row of commas, with messages such as "missing field `from`".

**First try: a library that guesses the dialect** (`csv-nose` 2.0, commit 31ffdbd6). It got the delimiter right for seven files made by hand, and for the variants of a three-row sample that each differ from it in one way. So it was adopted.
Then 1,200 generated files combined what people do: three delimiters, both decimal marks, titles, quotes, any order of columns, and 1 to 3,000 rows. **It had 97 of them refused.** It scores how uniform the rows are,
and a decimal comma in every row splits them as evenly as the semicolons do. One change at a time could not show that.

**Choice.** The headings are known, so nothing need be guessed: the delimiter is the one of three at which some row splits into several of them. All 1,200 files are read. Decoding is `encoding_rs`, and parsing is `csv`.

- A row above the header is a title only if it has fewer cells than a row of data needs. The library's count of rows to skip is not used for this, since a skipped payment would be silent.
- A cell under no heading is refused. It is what an unquoted decimal comma leaves: `0,1,2,50` must not pay 2.
- `csv` gives a row the line at which it began to look for it, which is too low after a blank line or a carriage return. So line ends are made alike first, and the line is taken after the row.
- Separators between thousands and exponents are refused by name. A spreadsheet rounds what it writes with an exponent.
