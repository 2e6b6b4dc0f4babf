# 143. F3: one read of a node's memory gave every voting key that it had erased

**How it showed.** A search of a running validator's memory derived 4 of its 4 erased keys, and found one or two of them as they were.

**Cause.** Every key came from one generator. It was reseeded after each, but `Outbox::secrets` kept its first seed, and so did the stack. Secrets were also moved and cloned by value, which leaves copies that no
`Drop` reaches.

**Fix.** Each key mixes in 64 bytes from the operating system (`Setup::entropy`), so no state of the process leads to it. The simulator adds none, and stays repeatable. A `VotingSecret` is one shared allocation that
is wiped when its last holder goes, and making, using, saving and loading one overwrites the stack afterwards (`wiping_stack`). `Outbox::secrets` now has a seed of its own.

Safe Rust cannot promise what the compiler leaves in registers. So a test searches the memory of the real process.

**Tests.** `a_running_validator_has_nothing_of_its_erased_voting_keys_in_memory`, `whoever_knows_the_generators_state_does_not_know_the_voting_key` and
`a_voting_key_cannot_be_derived_from_a_generator_that_outlives_it`.

**Cost.** Each signature by a voting key also clears 64 KiB of stack. That was not measured apart.
