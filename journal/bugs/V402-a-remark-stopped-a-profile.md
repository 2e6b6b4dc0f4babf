# V402. An ordinary remark in a `ca_file` stopped the profile

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** `# End date: 2031-12-31` was taken for a misspelt label.

**Cause.** The fix of K223 took any word that began with `end` or ended with `oint`.

**Fix.** In all three SDKs, the word must be one slip from `endpoint`.

**Test.** `test_a_misspelt_label_is_refused_at_once`.
