# 121. I6: twelve output options overwrote a secret key

**How it showed.** `--sign-to operator.key`, `disaster sign --key operator.key --out operator.key` and ten more exited with 0, and the key was gone.

**Cause.** Each created its output with `File::create`, or renamed over it.

**Fix.** Outputs go through one type, `files::Draft`. It replaces only a file that is empty or begins as its own kind does, writes beside it, and renames when it is whole. All JSON outputs count as
one kind. `trust renew` makes the same check. Commands that make a home, reserve a sequence, erase keys or run for long check before they begin.

**Test.** `no_output_replaces_a_secret_key_and_each_replaces_its_own_kind` runs all twelve.

**Cost.** A sync of the folder for each output, whose folder must now be writable. A trust file whose first line is damaged must be moved away before it is renewed.
