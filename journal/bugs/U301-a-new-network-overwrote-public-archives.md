# U301. A new network's publishers overwrote the old network's public archives

**Found** by a tester of the operator's tools. Banks kept their `publish_to` in a network that was founded from an export, and the only copies of old entries were replaced.

**Cause.** A publisher took any volume that differed from its own for rot.

**Fix.** A publisher [asks the archive's objects whose they are](../1880-whose-archive.md) before its first write, and asks each volume again before it replaces it.

**Test.** `other_networks::another_networks_public_archive_is_left_alone_whatever_the_setting_that_names_it`.

**Cost.** One listing, one header and one group at each start of a publisher.
