# 406. U11: a link behind a proxy could be dead for good

**How it showed.** In a test, the other end of a link stayed open and sent nothing, as a proxy does whose far side has gone. The link was still up after an hour. Nobody dials an observer, so it would have stayed cut off.

**Cause.** Only TCP's keepalive looked for dead links, and a proxy answers that.

**Fix.** A link that has sent nothing for 15 s sends an empty frame. One that has brought no byte for 55 s, or longer where round trips are long, is closed and dialled again. Time in which the node chose not to read does not count.

**Tests.** `a_link_to_a_proxy_whose_other_side_has_gone_is_given_up` and `one_that_is_idle_or_very_slow_is_kept`.

**Cost.** The wire has an empty frame, which was malformed before. A node that is paused for a minute must connect again.
