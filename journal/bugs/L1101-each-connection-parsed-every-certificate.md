# L1101. Each connection parsed every endpoint's certificate

**Found by** [a run of a thousand deployed validators](../3200-a-thousand-deployed.md). The thread of the lab's governors stood still for about ten seconds at a time, and none of their requests got an answer.

**Cause.** That client names every validator, each with a certificate of its own. A new connection parsed the whole file twice, and a poll opens one to each endpoint, so the cost grew with the square of their number. We found this by reading, and have not run the thousand again. A bank's profile of four endpoints was not harmed.

**Fix.** A client parses the file once.

**Test.** `connecting_to_a_thousand_endpoints_costs_far_less_than_parsing_their_certificates_for_each`.
