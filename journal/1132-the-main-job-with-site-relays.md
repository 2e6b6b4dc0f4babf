# 1132. The main job with site relays and a faster ledger

**The question, written before the runs.** The main job's worst window was [907 to 1,060 ms](1105-the-main-job-with-cosigners.md). Since then the executor has become two to three times cheaper, blocks cross to each site once, collectors follow
declared sites, and votes pass payloads on every link. Is it now under 650 ms, and do 150 validators carry 200,000 a second through a handover? One machine cannot say: its five validators are too few for site relays,
and the rate needs hundreds of cores. The set-up is the earlier one, 36 machines of eight cores, with six and not three for the load.
