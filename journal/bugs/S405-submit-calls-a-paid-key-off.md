# S405. `submit` says that a key which has paid was called off

**Found by** the authors, who looked for S314 elsewhere.

**How it showed.** A keyed file's sequence was voided after another host had paid the key. `submit` exited 1.

**Cause.** It took the end of one request for the end of its key.

**Fix.** Only a void with the request's tag is a call-off. After any other, it exits 4 and says to run the keyed command again.

**Test.** `test_a_file_is_not_called_off_by_a_void_that_knows_no_key` in `sdk/faults`.

**Cost.** One more command after a void from another folder.
