# L207. A netted payment was said to have no sealed details

- **Found by** a tester of the ledger. `epochal details` on the id in the payee's feed said "the request has no sealed details", and the gateway's event had none.
- **Cause.** The details are in the `Queue` request, and every reader looked in the `SettleNet` request.
- **Fix.** `Entry::queued_at` names the entry that queued a movement. The command and the gateway follow it, and each SDK has `request_of`. Opening a `SettleNet` request says where to look.
  `Movement` is unchanged, since statements and the gateway's store encode it. Events that an earlier release stored stay without details, which the command can open.
- **Tests.** `gateway::netted::the_gateway_and_the_command_open_the_details_of_each_payment_in_a_set`, and one in each of Python and Java.
- **Cost.** The gateway reads one more entry for each event of a netted payment, eight at a time. If no node has that entry, it waits and says so, rather than store an event without its details.
