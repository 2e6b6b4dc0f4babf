# N1103. A localnet on port 0 took the ports from 1 upward

**Found by** a reader of the manual.

**How it showed.** `localnet --listen 127.0.0.1:0` listened on ports 1 to 12, 401 and 501.

**Cause.** A localnet counts up from the given port, and read 0 as 1. Elsewhere 0 asks the system to pick.

**Fix.** Port 0 is a mistake of usage. Ports that the system picks would not do: a localnet keeps its ports for the next run, and by then another program's connection may have one.

**Test.** `port_0_is_refused_before_anything_is_made`.
