# R5006. A Python worker in another folder got another trust file

**Found by** a tester who tried other projects' bug reports. It broke P10.

**How it showed.** A service forked and changed its folder. The child made a new trust file there, and forgot its position.

**Cause.** A profile's paths stayed relative, and a child connects again.

**Fix.** `Profile.read` and `Client` make them absolute. It costs nothing.

**Test.** `test_a_worker_in_another_folder_keeps_its_trust_file`.
