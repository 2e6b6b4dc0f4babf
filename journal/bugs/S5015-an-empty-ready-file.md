# S5015. An emptied file freed the imported keys

**Found by** a tester of the clients. It broke P53.

**How it showed.** A folder was copied to a full disk, and its file `ready` arrived empty. A key that the import had found in the log paid again.

**Cause.** An empty file was the one value that asks the ledger nothing.

**Fix.** Each value is a line of its own, and any other content counts as no file.

**Cost.** A folder of 0.4.0 asks the ledger once more. Release 0.4.0 reads the new line as "halves", so it sends one needless question for each key while it shares such a folder.

**Test.** `test_an_emptied_file_frees_no_key`.
