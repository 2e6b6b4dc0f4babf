# S5009. One liar stopped a credential that only pays

**Found by** a tester of the clients. It broke P133 and P263.

**How it showed.** One endpoint of four said that the payer's account had no currency. Every payment in major units exited with 1, even under a paid key.

**Cause.** Such a credential gets no proof of a currency, and the first answer was taken.

**Fix.** The answer counts once enough endpoints to vouch agree on it. Under a key, their "no account" exits with 4, since it is no proof.

**Not taken.** Stopping at the first answer that agrees with the stated currency would let a liar confirm a slip, and so move the decimal point.

**Cost.** That one call goes to each of the profile's endpoints at once, and waits for half of them.

**Test.** `lying::one_endpoint_cannot_deny_an_account_or_change_its_currency`.

The tester's script added `api_url` to a file that now has it already, so its nodes did not start. A copy that replaces the line showed the bug before the fix, and not after.
