# S423. Three listed members could decline a call that the rest would have taken

**Found by** a tester of the clients, in the code. It took a failure of the client's own endpoints, so that the call went to the committee.

**Cause.** Declines of listed members were held against half of the profile's endpoints, however large the committee was.

**Fix.** In all three SDKs, they are held against half of all the endpoints in use.

**Test.** `three_listed_members_of_ten_cannot_decline_a_call`.

**Cost.** While the client's own endpoints are down, a request that is truly wrong goes to more members before it is declined.
