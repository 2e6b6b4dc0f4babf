# G218. A gateway exited if its database was down

**Found by** a tester of the gateway, from a caveat in the guide.

**How it showed.** A gateway that started three seconds before PostgreSQL exited with "Connection refused". It is also K232.

**Cause.** Its first login was tried once.

**Fix.** It waits while the server is down, starting, full or no primary. It still exits at once if the login or the certificate is refused.

**Test.** `a_gateway_waits_for_its_database_and_not_for_one_that_lacks_tls`.
