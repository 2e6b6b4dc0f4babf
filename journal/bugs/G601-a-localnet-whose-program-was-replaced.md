# G601. A localnet did not start if its program was replaced meanwhile

**Found by** a run of all the tests, in which one localnet ended before it had printed anything.

**How it showed.** Only once, and the test kept none of its error. Other suites were building in the same target folder, and the program's file was written anew in those minutes. So the cause is inferred. A clash of ports does not fit, since a localnet passes over those in use, and meets any later clash only after its first line.

**Cause.** A localnet starts its validators by its own path. Once that file has been replaced, Linux gives the path with " (deleted)" at its end. A node that starts itself again after its clock was set back had the same fault.

**Fix.** Both use `/proc/self/exe` if their file is gone. The tests now show why a localnet did not start. They still need their program to stay in place, which it does in `make test`, where nothing builds beside them.

**Test.** `a_localnet_starts_though_its_program_has_been_replaced`.

**Cost.** A process that is started so is named `exe`.
