# 2320. Two leads of the operator's tools

**`migrate` did not refuse a joiner that had never voted.** A member joined a network of 1b93e7e4. Before it had answered a roll call it had no voting key, and needed no migration. Killed 10 ms after it had made its key, it was migrated without `--moved`, and its copies by `cp -a` and `cp -r` were refused. A home that is made after its roll call has opened was not tried.

**`bench/day --schemas` died at its end where `xmllint` was missing.** It now refuses at its start, and does so too if the folder holds no schemas.
