# 1460. One seat could stop a vast committee

A review of [the sums](../1361-sums-of-votes.md) found three faults. Their scenarios had all used three sites, with every seat in one.

**A halt.** Each node sums votes if it sees two sites, and a seat that declares none makes a second, whatever its stake. In a committee of one site, one seat showed half of the voters a second. Their votes went to collectors, and the
others' to the leader, which saw one site and so never solicited. No transfer was saved in 30 s. Our first attack lied to every voter, and did nothing: the collectors then had a quorum by themselves.

Now every leader of a vast committee solicits, and only sites with a tenth of the stake count towards the two. A tenth of the stake can still split a committee that declares no sites, and payments then take up to 560 ms in place of 120.

**A collector for ever.** That same seat is alone among those of no site, so it is drawn in every view. It passed off each site's sum as its own, the sites left out the seats that it named, and views fell back to single votes.
Now a collector that was drawn from under a tenth of the stake may name only its own site's seats. Asking that of every collector would let one seat that claims two sites void an honest sum.

**An honest leader's invalid block.** The limit of 256 shards was checked for 256 listeners, and the shards were then counted for the widest audience. A payload of 2 MiB for a site of 360 had 270, and by the formula so would
anything over 715 KB for 1,000. The count now stops at 256. Relays then cannot reach all of such an audience, and the rest must fetch the block. That cost has not been measured.

**Tests.** Three scenarios in `vast.rs`, through `solicitations_beside`, and `the_largest_payload_has_a_valid_coding_although_one_site_has_hundreds_of_seats`.
