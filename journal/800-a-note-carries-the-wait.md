# 800. O3: a validator that was down as its wait ended began it anew (fixed, unless it reboots or is down for longer)

**How it showed.** The outside check's `bare-outage` kills a needed validator five seconds into [its wait](349-a-wait-that-began-anew.md), and starts it two seconds later. With a quorum up, nothing committed for 11.2 s, against a limit of 10.

**Cause.** A silence never outlasts the wait, so the last one ended at six seconds, while the process was down. From then on its disk was just like a snapshot of one that had gone on to sign. So it waited six more.

**Fix.** As it starts, a node finds or makes a *note*, an empty file in `/dev/shm`, and it removes that before it signs. A silence now names the note in place of the boot.
While that very note is there, nothing has been signed, so a start believes the silence until three seconds after its end. No wait is shorter than it was: the parts still add up to six seconds.

| What could bring a note back | Why it does not |
|---|---|
| A roll-back of the disk, or a boot from a snapshot | The note is on no disk. `/dev/shm` is used only if it is a tmpfs |
| A backup or a container's checkpoint that includes `/dev/shm` | A note is known by its boot, device, inode and time of last change. A copy or a link has others |
| A later start makes one | The same |
| Another user makes one, which the node could not remove | It is not used. If the node cannot remove its own, it stops |
| The home signs where the note cannot be seen, in another container or on another machine, and is then rolled back and started beside it | A start that finds a silence of another note or boot signs nothing for six seconds, even if every seat reports. The note has lapsed by then |
| A snapshot of the machine's memory | It does, as it brings back the uptime. That is part of [N1](139-c4-a-restored-machine.md) |

The fifth row also closes a gap that silences had: a home that was moved to another machine could sign there while the first still believed its silence. As before, the argument allows for one roll-back in a silence.

A service's runtime directory was not used, since a node that is started by hand has none, and the two would not see each other's notes. By systemd's manual, the unit's sandbox leaves `/dev/shm` shared and writable. That was not run.

**Tests.** In `old_keys_disk.rs`, `nor_does_one_that_is_down_just_as_its_wait_ends` was expected to fail and now passes, as does `nor_does_one_that_is_down_for_two_seconds_at_any_time_in_its_wait`. The tests of a snapshot in the wait
now run with notes and without, and `nor_does_it_if_the_receipt_is_given_where_the_note_cannot_be_seen` is the fifth row. `runtime/note.rs` tests copies and links, and `start.rs` that a real node removes its note.
`spec/handover/src/wait.rs` now has three places to start in, and five more flaws. `bare-outage` with seed 3032 now passes, with a longest stall of 6.5 s, and `bare-restarts` with 6.6 s.

**What remains.** It begins anew after a reboot, after it has been down for three to six seconds, and if it restarts between the end of its wait and a commit. A note that lasted longer would keep every validator that reboots in its wait silent for as long.
`a_needed_validator_that_reboots_in_its_wait_does_not_begin_it_anew` is expected to fail. The first process of a container keeps no note, since its `/dev/shm` is new each time, and so gains nothing.

**Cost.** A validator that is stopped in its wait, and then reboots, moves or loses its note, is silent for six seconds even if every seat has returned. One whose note is lost at each restart, as behind a wrapper in a container,
begins its wait anew once where it used to take it up. A node that is stopped before it signs leaves an empty file in `/dev/shm`. The record's layout is unchanged.
