# 1285. The committee stands in only for endpoints that a client saw depart

**Problem.** [1201](1201-clients-follow-the-committee.md) let a client take its first endpoint's word for the directory, as a last resort. With retired keys that one endpoint could deceive it, under default settings, where at 823c4aff it stopped.

The first plan was to delete that rule and keep the other, that members with half of the stake may vouch. That was not enough. `crates/client/tests/sdk/committee.rs` forges a history with the keys of a closed epoch, and cuts off the honest nodes. Four tests failed:

| The forger | What the client did |
|---|---|
| The first endpoint lists itself under every member's name | It returned the forged balance, of position 32 |
| One member forges a checkpoint that seats only itself | It weighed the vouchers by that checkpoint, so the member had all the stake. 1201 had not seen this, and it was the widest hole: any member would do, in the profile or not |
| One of two equal members | It had half of the stake, though [360](360-enough-endpoints-must-vouch.md) says that one of two never vouches alone |
| Two of four members, neither in the profile | They vouched for a client whose own endpoints were all honest |

The Python SDK had a fifth hole. It subtracted every endpoint that rejected its token from the number in the profile, listed ones too. A member that listed two such brought three endpoints down to one, and then vouched alone.

## Options

| Option | Verdict |
|---|---|
| Only the profile vouches | Safe, but a client stops for good once most founders have gone |
| Delete the last resort alone | Three of the four holes stay |
| Also weigh by the seats that were last vouched for, and ask for two members | The fourth stays |
| The committee may only prolong a poll that is still fresh | The command runs for a moment each day, so it would never follow |
| The committee stands in for any endpoint that is not listed now | Observers and aliases are never listed, so their clients would be weaker than before. And a liar could stop a client, by listing the address that an honest bank has left |
| **It stands in for an endpoint that the client saw a seated member list, and later saw go** | Chosen, with the vouched seats and the two members |

So the rule of 360 is again the only one: half of the profile's endpoints must vouch. Until one of them has departed, the same polls succeed as at 823c4aff. The endpoints file keeps the seats and the departures.

## What it costs

- A profile stops if over half of its endpoints go between two uses. Nothing can tell that from a forger's story, so the error says to put the banks' present endpoints in the profile. The SDKs used to report whichever
  attempt failed last, which was often a refused connection. They now prefer this reason.
- A profile of two stops if one goes before the ledger says so, since both must vouch for the news. That is the price that 360 already named.

## What is left

- A client that outlives its endpoints must believe somebody else. After they have departed, two members with half of the last vouched stake, and retired keys, can deceive it if it reaches no honest node. At 823c4aff that client answered nothing at all.
- A seated liar can list an address of the profile and unlist it, which marks it as departed. The client cannot tell whose an address is, and the opposite rule would let one liar stop it. The liar then still needs half of the stake. This is reasoned, and has no test.
- In the 30 seconds after a good poll a call may go to any seated member, if the profile's endpoints fail it. SECURITY.md has always allowed that time.
