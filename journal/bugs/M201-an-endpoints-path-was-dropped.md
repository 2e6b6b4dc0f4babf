# M201. An endpoint's path was dropped in silence

**Found by** a search for the siblings of fixed faults. `--endpoint https://host:port/ledger` reached a node that has no such path.

**Cause.** gRPC sets its own paths. Java dropped the path too, although the report took it to refuse one.

**Fix.** The command, Rust and Java refuse a given endpoint that has a path. Python keeps the path.

**Test.** `test_the_path_of_an_endpoint_is_not_dropped` in `sdk/faults/test_trust.py`, for each client.

**Cost.** A profile with a path must lose it.
