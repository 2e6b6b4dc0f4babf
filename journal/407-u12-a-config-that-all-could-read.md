# 407. U12: the config and the statements could be read by any user

**How it showed.** `config.toml`, which may hold an archive's secrets, had mode 644, and `statements/` 755. Only the home's mode guarded them, and a folder that was there already keeps its own.

**Cause.** Both were made with the default mode.

**Fix.** A file that the node makes in its home has mode 600, and `statements/` has 700, as `data/` and `keys/` do. A file that is replaced keeps the mode that its operator gave it.

**Test.** `the_config_and_the_statements_are_private_whatever_the_mode_of_the_home`.

**Cost.** None.
