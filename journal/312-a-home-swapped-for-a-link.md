# 312. Y3: root kept its rights in a home that another user had swapped for a link

**How it showed.** In an attack on the fix for R1. The owner of the folder above a home put a link to a home of root's in its place, and root's command changed that home's config.

**Cause.** Root asked who owned the folder that the path led to, and not who had chosen where it led.

**Fix.** Root acts as the owner of the first link on the way that is not its own.

**Test.** `root_does_not_keep_its_rights_in_a_home_that_another_user_has_swapped_for_a_link`, which checks nothing unless it runs as root.

**Cost.** Root must name a home by its real path, and not by a third user's link. If the home is root's or missing when the command begins, and lies in another user's folder,
that user can still put a link there while the command runs. That is Y7, which is open:
`root_follows_no_link_that_takes_a_homes_place_once_the_command_has_begun` is expected to fail. The packaged home lies in a folder of root's.
