# V314. One founder's URL with a path stops the other banks' commands

**Found by** a tester of the later fixes.

**How it showed.** Founding took the URL, and wrote it into every bank's profile. Their commands then refused that profile. Those of 02233261 ignored the path.

**Cause.** The fixes of M201 and Q309 check a profile's endpoints, and not `--api-url`.

**Fix.** `--api-url` gets the same check, and so does a config's `api_url` before it is handed to another bank. One that comes from another bank all the same is left out of the profile.

**Tests.** `a_founder_cannot_give_a_url_that_the_other_banks_profiles_would_refuse` and `another_banks_url_with_a_path_stays_out_of_the_profile`.

**Cost.** None.
