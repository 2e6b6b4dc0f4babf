# R1053. Patience doubled across good leaders

**Fixed. Found by** a tester of ordering, in reading.

**What happened.** A node's patience doubles after three bad leaders in a row, but only a good term of 1.5 s ended the row. Liars and one honest objector are a blocking set, and can keep every honest term shorter.
The censors' terms then added up although they were not in a row, and the eighth could leave a bank out for 32 s.

**Fix.** A short term of good service ends the row.

**Test.** `a_short_term_of_good_service_ends_the_row_of_bad_leaders`.
