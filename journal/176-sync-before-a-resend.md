# 176. M9: an idempotency key paid twice after a kill and a power loss

**How it showed.** A command was killed between renaming its request into the outbox and syncing the folder. The rerun sent it. A power loss
then dropped the name, and a third run paid again.

**Cause.** Whoever found a stored request took it to be durable.

**Fix.** All three outboxes sync the folder before they give out a stored request. The command also syncs the folder of `unsettled-*.json`.

**Tests.** `the_folder_is_synced_before_a_stored_request_is_given_out` in Rust and Python, and its like in Java.

**Cost.** One sync of a folder for each rerun, and one for each request of the command.
