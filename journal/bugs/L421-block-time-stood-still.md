# L421. Block time stood still after slow clocks were put right

**Found by** a tester of [an attempt at K211](../2062-a-running-node-doubts-a-leap.md), before that was merged.

**How it showed.** In 4 of 4 runs late payments settled, and a hold of 5 s was accepted after 36 s. No epoch closed meanwhile, so clients' trust could expire (L422).

**Cause.** Nodes took the correction for a leap, and too few others could confirm it.

**Fix.** The attempt was dropped, so no release has this fault.
