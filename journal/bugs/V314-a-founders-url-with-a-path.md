# V314. One founder's URL with a path stops the other banks' commands

**Found by** a tester of the later fixes.

**How it showed.** Founding took the URL, and wrote it into every bank's profile. Their commands then refused that profile. Those of 02233261 ignored the path.

**Cause.** The fixes of M201 and Q309 check a profile's endpoints, and not `--api-url`.

**It is open,** and no fix has been tried. That option should be checked too, and so should another bank's endpoint before it is written.

**Test.** `a_founder_cannot_give_a_url_that_the_other_banks_profiles_would_refuse`, which is expected to fail.
