# M203. A node's JSON log ended in a line of text

**Found by** a tester of outside conventions.

**How it showed.** The line that said why the node had stopped was not JSON.

**Cause.** The command printed that error, and knew nothing of the log.

**Fix.** A node or a cosigner whose config asks for JSON logs its last error.

**Test.** `a_json_log_says_in_json_why_its_server_stopped`.

**Cost.** None.
