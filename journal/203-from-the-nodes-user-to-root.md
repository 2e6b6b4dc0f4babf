# 203. M6: the node's user could take any file when root ran a command

**How it showed.** The user that owns the home left `config.toml.new` as a link. When root ran `epochal credential`, the file behind it was overwritten and given to that user.

**Cause.** Root followed paths that another user controls. That link was one of many: `lock`, any file in `data/` or `keys/`, and the paths in the config and in the home's profile, which root's commands find by
default. A profile could have any file sent as a token, or a library loaded as a hardware module.

**Fix.** Root takes on the rights of whoever owns the command's home or profile, before it touches either (`cli/src/owner.rs`). It uses its own only for files that its command line names outside that folder, so an
operator key need not be readable by the node's user. A module that such a profile names is ignored. Files that root's commands make in `data/` now belong to the node, too. Apart from that, a home's drafts are
created exclusively, and its lock is never opened through a link.

**Tests.** `a_link_in_a_home_does_not_lead_a_command_to_overwrite_another_file`, and `root_lends_its_rights_to_nothing_that_the_owner_of_a_home_chooses`, which checks nothing unless it runs as root.

**Cost.** A backup's folder, an archive and a trust file must be within reach of the node's user, even when root runs the command.
