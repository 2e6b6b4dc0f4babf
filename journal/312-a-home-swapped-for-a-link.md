# 312. Y3 and Y7: root kept its rights in a home that another user had swapped for a link

**How it showed.** In an attack on the fix for R1. The owner of the folder above a home put a link to a home of root's in its place, and root's command changed that home's config.

If the home was root's or missing, that user could also put the link there once the command had begun (Y7).

**Cause.** Root asked who owned the folder that the path led to, and not who could choose where it led. The first fix looked for another user's link, but only once, as the command began.

**Fix.** Root acts as the owner of the first folder or link on the way that is not its own, so whatever that user swaps later is followed with that user's rights. It refuses a home that belongs to somebody
else than that user, and a path through a folder in which others may write. A sticky folder such as `/tmp` will do for what is already there.

**Tests.** `root_does_not_keep_its_rights_in_a_home_that_another_user_has_swapped_for_a_link`, `root_follows_no_link_that_takes_a_homes_place_once_the_command_has_begun` and
`root_refuses_a_home_that_somebody_other_than_its_owner_could_swap`. They check nothing unless they run as root.

**Cost.** A home that root makes in another user's folder belongs to that user. Root must make a home's folder first if it is to lie directly in `/tmp`. Access control lists are seen only through a folder's group bits.
