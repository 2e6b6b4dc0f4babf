# D205. An export dropped queued payments without a word

**Found by** a tester who followed other testers' leads.

**How it showed.** A queued payment with a receipt was in no file and no line of the export. Nor was the directory.

**Cause.** The export listed only holds and freezes.

**Fix.** `queued.csv` gives each payment's position, sender and expiry. The state keeps only a digest of its terms, which are in the old log at that position. `old-directory.json` has the listings and the overseer. The command says that neither is carried over.

**Test.** `an_export_lists_each_payment_that_was_still_queued`.

**Cost.** The export reads the tables of notes.
