# 240. R1: the node's user could still read root's files, the operator key among them

Found in the fix for M6.

**How it showed.** In three ways, each with root running the command and another user owning the home.
- The home's profile gave the operator key's path as its `token_file`. `validator leave --key THAT_PATH` then sent the secret key to the profile's endpoint, as a token.
- With the home or the output named through a link, `credential --out` followed the user's link in the home, and wrote in a folder of root's.
- With no profile in the home when the command began, root kept its rights, and then used a profile that the user had made meanwhile.

**Cause.** Root used its own rights for any path that was spelled like a word of its command line and did not begin like the home's, whoever had chosen that path and wherever it led. And it looked for the profile twice.

**Fix.** A path from a profile is ignored if root would open it with its own rights, and the config's certificate is never opened with them. A named path is root's only if no folder or link
on the way to it is the user's. Root refuses a profile in another user's folder unless it is acting as that user.

**Tests.** `a_profile_cannot_have_a_file_that_root_names_sent_as_its_token`, `root_follows_no_link_in_a_home_that_it_names_in_another_way` and
`root_uses_no_profile_that_another_user_slips_in_once_the_command_has_begun`. They check nothing unless they run as root.

**Cost.** A file of root's in any folder of that user's is now out of the command's reach, and not only one in the home.
