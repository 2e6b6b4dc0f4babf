# 3430. An order is signed only once its connection has been asked

**The problem.** A 404 is final for every call that has ended. The gateway took a sequence, and then checked that a call still waited. But it knew only what the HTTP server had noticed, and the server notices nothing while a handler computes or the process is paused. [G5022](bugs/G5022-a-404-just-after-a-hang-up.md) and [G5016](bugs/G5016-a-paused-gateway-pays-after-a-404.md) paid after a 404 in that way.

| Option | Why not |
|---|---|
| Yield once before signing | The runtime need not have polled its sockets by then, least of all just after a pause |
| Sign under the position at which the call arrived | A paused gateway reads the call only after the probe |
| Have a look-up wait for the calls that are being read | It does nothing for a sibling |
| Have the ledger refuse an order whose key was ever probed | A key book cannot tell a probe from other keys' use, so pending orders would be lost |
| **Ask the kernel, after taking the sequence** | Chosen |

**Over HTTP/1** a call ends when its connection does. One `recv` with `MSG_PEEK` shows that. If bytes are unread, such as TLS's alert, the end may lie behind them, and a poll for a hang-up shows it.

**Over HTTP/2** a caller may only reset its stream. The gateway notes how many bytes have come, and waits until the server has acted on them all. It has done so when it next reads. The call's task then returns to the server once, which polls it again only if the stream is still there.

**The journal needs the same.** A paused gateway whose wait has run out would store the order after the 404, and every sibling would send it. So the writer asks after it has its lock. The model in `spec/handover/src/gateway.rs` now has callers that hang up unnoticed, and fails without either check.

**Cost.** One system call for a request over HTTP/1. Over HTTP/2 it is two, a task and two polls of the call. No release build was measured.

**What it cannot do.** A call that a proxy delivers after its own caller has gone is the same as a repeat after the 404. The guide says so. An ISO 20022 message is sent from tasks of its own, and is not asked about. An enquiry that finds nothing gets `PDNG`, which is no final answer.
