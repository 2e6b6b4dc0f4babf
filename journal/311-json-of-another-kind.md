# 311. Y2: one output of JSON replaced another, the genesis included

**How it showed.** It is what the fix for I6 left: `--sign-to genesis.json` replaced the genesis with a request, against the runbooks' promise.

**Cause.** All JSON counted as one kind of output.

**Fix.** Each kind is told by a field that no other has. An option that names an output is still checked before a home is made or a request signed.

**Test.** `no_output_of_json_replaces_one_of_another_kind`.

**Cost.** None. An output still replaces its own kind, so a second `genesis assemble` replaces the first's genesis.
