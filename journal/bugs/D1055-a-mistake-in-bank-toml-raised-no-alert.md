# D1055. A mistake in `bank.toml` raised no alert

**Found** by a tester of deployment. An edit that took a caller out and had a slip left the caller in, while `epochal_gateway_settings_loaded` stayed 1.

**Cause.** The gateway watches `gateway.toml`, which was sound and merely not written again.

**Fix.** `bank run` marks that file as outdated for as long as it cannot use its own, and the gateway counts the mark as a mistake.

**Test.** `bank::a_mistake_in_the_file_raises_the_alert_of_a_gateway_that_runs`.
