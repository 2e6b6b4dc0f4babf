# 212. F9: 64 idle connections shut the admin port

**How it showed.** After 64 connections had greeted in HTTP/2, `/live` and `/metrics` failed for as long as those stayed open.

**Cause.** The port refused the 65th, and never timed the others out.

**Fix.** It closes the oldest connection of the address that has most, as the other ports do. It takes 128, with two calls at once on each, since nothing is charged for them.

**Test.** `idle_connections_do_not_shut_the_admin_port`.

**Cost.** None.
