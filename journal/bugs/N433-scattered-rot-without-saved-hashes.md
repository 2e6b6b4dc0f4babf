# N433. Scattered rot is not salvaged without the saved hashes

**Fixed in part.** It breaks P25, P94 and P147, beyond the fault bound. It is what remains of [C312](C312-bursts-at-two-holders.md).

**Found by** a tester who checked our altered tests. C312's fix gave its marked test the saved hashes and took the mark away, so the old input, which still fails, had neither a test nor a row in the known issues.

**How it shows.** The only two holders of the state each had 38 different pages rotten, and had lost their `*.hashes`. All nodes stayed at `copying`, with no receipt in 45 s, in both runs. With the hashes left, they settled at once.

**Cause.** The holders tie on each such page. Without a saved hash only the root says which version is right, and it judges all pages together. So *n* separate places take up to 2^*n* tries, and the search gives up after 65,536.

The storm of rot showed that hashes need not be deleted for this. With two seats, crashes and interrupted syncs left them useless in 3 seeds of about 300.

**Fix.** Salvage now also starts from the versions whose bytes are most like those of neighbouring records, and from those that are not blank. The root still judges the result. Those three seeds then passed. A failing attempt makes up to two more searches, of about a second each.

**Tests.** `two_holders_mend_each_others_scattered_pages_without_their_saved_hashes` has the old input, and passes. Flips in bytes that look random give no such hint, so `scattered_flips_in_random_bytes_are_mended_without_saved_hashes` is marked.

**A fix that nobody has built.** A higher limit would pass that test and leave the bug, since each further place doubles the work. Each page needs a second witness, such as a checksum within it or parity over the hashes, which changes what is stored.
