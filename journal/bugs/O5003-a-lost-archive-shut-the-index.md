# O5003. A lost archive shut the index for hours

**Found by.** A tester of the operator's tools.

**How it showed.** The archive had lost 14 runs. Each query that met one closed the index, for twice as long each time.

**Cause.** One run was discarded for each failure, and the pause grew with the count of failures.

**Fix.** When an archived run is damaged, the index lists the archive once, and discards every stub whose object is gone.

**Cost.** One listing for each such failure.

**Test.** `account_index::tests::all_the_stubs_whose_objects_are_gone_are_found_at_once`.

**What was considered, and what is left.** Three or more runs that rot one after another, on the disk or within their objects, still make the index pause.
