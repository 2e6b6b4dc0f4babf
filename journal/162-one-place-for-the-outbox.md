# 162. G1: an idempotency key paid twice when run again with other options

**How it showed.** A job was run again with `--digest` or `--trust-file`, as after trust has expired, and paid its invoice a second time.

**Cause.** The outbox lay beside the trust file, or in the current folder if there was none. So those options gave the command an empty
outbox.

**Fix.** The outbox is beside the profile, and no option or setting moves it. Without a profile an idempotency key is refused. The SDKs take
the folder from their caller, and never had the fault.

**Tests.** `outbox_place.rs`.

**Cost.** An idempotency key needs a profile, in a folder that can be written. Two profiles in different folders are still two outboxes.
