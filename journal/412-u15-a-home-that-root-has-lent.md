# 412. U15: root kept its rights in a home of its own to which others could write

Found by attacking the fix for [Y7](312-a-home-swapped-for-a-link.md).

**How it showed.** A home was root's, with the node's group and mode 2770, as a mounted volume often is. The node's user put a link in the place of `config.toml`. Root's command followed it, and quoted a file that only root could read.

**Cause.** Root asked who could replace the home, and not who could write in it.

**Fix.** Root refuses a home of its own to which a group or anyone may write. There is no one owner as whom it could act. Root's own group is no exception, since an access control list shows in the same bits.

**Test.** `root_does_not_keep_its_rights_in_a_home_of_its_own_that_others_may_write_to`, which checks nothing unless it runs as root.

**Cost.** In such a home, commands must be run as the node's user. A node that runs as root needs a home that only root may write to.
