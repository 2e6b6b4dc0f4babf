# 936. Y31: a note in a folder that had become read-only kept a node from ever starting

It was found by reading [800](800-a-note-carries-the-wait.md), which caused it.

**How it showed.** A node that is stopped before it has a quorum leaves its note. If `/dev/shm` was then made read-only for it, as by a stricter unit, each later start took that note up, could not remove it, and stopped.

**Cause.** A start checked that the note was its user's, but not that it could write to the folder.

**Fix.** It checks that too, and otherwise does without a note. A silence that names the note is then a foreign one, which is safe.

**Test.** `a_note_that_could_not_be_removed_is_not_used`, in `runtime/note.rs`.

**Cost.** One system call at a start.
