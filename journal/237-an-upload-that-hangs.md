# 237. Q8: a node stayed whole while an upload to its archive hung

**How it showed.** In an attack on the fix for D3. Calls on a network file system whose server has gone never return. If that met an upload
or a listing, the round never ended, and the outcome of the one before stood: the node vouched for segments that it could not read.

**Cause.** Only reads of a folder had a timeout.

**Fix.** Each step of an upload or a listing has one too, and so has the look at the folder itself.

**Test.** `a_folder_that_hangs_fails_an_upload_and_does_not_hold_it_for_ever`.

**Cost.** A folder that takes over 30 seconds for one part, or for the final sync of a segment, is out of reach. The test takes 35 seconds.
