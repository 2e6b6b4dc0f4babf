# Q901. A thief reuses a report's endorsement

**Found by** a tester of [N722](N722-a-stolen-home-reports-in-a-disaster.md)'s fix, on real processes. No release had it.

**Cause.** The cosigner or the operator signed only the key that a report offers. Reports are public. So whoever had a bank's node key could keep that key, its proof and its endorsement, and write the rest himself.
In a second disaster, a report that was rewritten from the first made a lost bank a witness, and seated it with a key that nobody had. The new committee of two could never have committed.

**Fix.** The operator signs the report's digest. A cosigner still endorses the offered key, and that key signs the digest. It is stored masked, so no copy of the home can do that.
The model in `spec/` already assumed that a thief cannot get either word.

| Other way | Why not |
|---|---|
| Endorse the key for one epoch | The thief could still rewrite a report of the same disaster, and hide its blocks |
| The cosigner signs the digest | It needs a new request, and the cosigner cannot check what it signs |

**Test.** `the_word_of_a_cosigner_or_an_operator_holds_for_no_other_report`.
