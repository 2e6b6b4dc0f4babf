# N434. A passing read error at a start deleted sound evidence

**Found by** a tester of the fix of [N303](N303-a-restart-forgets-evidence.md), who had reads of an `evidence-*` file fail with `EIO` during one start. The file was deleted. So was a rotten or empty one, with no line in the log.

**Cause.** `evidence::recover` read through `BadSectors`, which turns a sector that cannot be read into wrong bytes. That suits files which peers can repair, but this one may be the only copy.

**Fix.** It reads the disk itself. On `EIO` it warns, keeps the file and goes on, so that one bad sector does not keep a validator down. It deletes a file only if it has read it and the checksum fails, and then warns with the file's name.

**Test.** The store's `kept_evidence::evidence_outlives_a_start_that_cannot_read_it`. No test checks the warnings.

**Cost.** None while the disk works. Evidence that could not be read is tried again only at the next start, which may be too late for an eviction. `verify` does not read these files.
