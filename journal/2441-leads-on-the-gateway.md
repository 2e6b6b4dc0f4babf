# 2441. Five leads on the gateway and the command

A tester of the clients and connectors left these. Two were reproduced and fixed: [G621](bugs/G621-anothers-like-return.md) and [G622](bugs/G622-a-return-refused-as-a-hold.md). The other three were only read in the code.

| Lead | What the code shows |
|---|---|
| An order that [waits for its caller's word](bugs/G506-an-order-in-doubt-was-not-overdue.md) stays overdue if it is a repeat | It is so. Only `?new=true` ends the wait, and that pays. A call that drops the order would be a new part of the interface, and was not built. It takes an order that was pending at an upgrade from format 1, and moves no money |
| `queue list` shows a payment whose key was replaced | The payment is still in the queue. The guide now says that it is listed |
| After an export, a repeated payment whose hold was open stays `PDNG`, with the words "carried out" | The guide gives that status. The words are true of the order, which placed the hold, and `holds.csv` shows that the payer has the money back |
