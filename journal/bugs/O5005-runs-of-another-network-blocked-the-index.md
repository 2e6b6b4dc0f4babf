# O5005. Runs of another network blocked every statement

**Found by.** A tester of the operator's tools.

**How it showed.** A new home was given an old network's `statements/`. Every statement and feed got `NOT_YET`, with no warning.

**Cause.** A run is judged by the log's root at its end, and these ended beyond the log.

**Fix.** The folder has a file that names its network. The index is set aside at once if that is another.

**Cost.** One small file.

**Test.** `account_index::tests::the_runs_of_another_network_are_set_aside_at_once_and_those_of_an_unknown_one_are_not`.

**What was considered, and what is left.** A folder that only 0.4.0 has used names no network, and waits for the log as before.
