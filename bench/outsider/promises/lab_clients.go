package promises

import (
	"slices"
	"strings"
	"time"

	"outsider/lab"
	"outsider/proof"
)

func byEnd(calls []lab.Call) []lab.Call {
	return slices.SortedFunc(slices.Values(calls), func(a, b lab.Call) int { return a.Ended.Compare(b.Ended) })
}

// labTransfers holds what the lab's clients were told is saved against the log, the limits of time, and the answers of restarted nodes.
func (c *checker) labTransfers() {
	var saved frontier
	var longest time.Duration
	positions, last := map[uint64]bool{}, c.Load.From
	for _, t := range byEnd(c.Lab.Transfers) {
		if t.Position == 0 {
			continue
		}
		if !c.logs(t) {
			c.fail("lab: lost or moved", "%+v", t)
		}
		if t.Position <= saved.before(t.Sent) {
			c.fail("lab: reordered", "%+v was due after %d was saved", t, saved.before(t.Sent))
		}
		wait := outside(c.Lags, t.Sent, t.Ended)
		if longest = max(longest, wait); wait > waitBound {
			c.fail("lab: long wait", "%v for %+v", wait, t)
		}
		if stall := outside(c.Lags, last, t.Ended); stall >= stallBound {
			c.fail("lab: stall", "%v from %s", stall, clock(last))
		}
		saved.raise(t.Ended, t.Position)
		positions[t.Position], last = true, t.Ended
	}
	if len(positions) != c.Lab.Due {
		c.fail("lab: dropped", "%d transfers got %d positions", c.Lab.Due, len(positions))
	}
	for _, e := range c.events {
		floor := saved.before(lastStart(c.Nodes[e.Node].Starts, e.Sent).At)
		if kind, position := e.asOf(); kind != "" && position < floor {
			c.fail("lab: not caught up", "%v: answers as of %d, though %d was saved before it started", e, position, floor)
		}
	}
	if c.Lab.Due > 0 {
		c.figure("the lab's clients: %d transfers, which waited %d ms at most between faults, and %d reads", len(positions), longest.Milliseconds(), len(c.Lab.Reads))
	}
}

// logs says whether a transfer is where its client was told, with that outcome.
func (h *history) logs(t lab.Call) bool {
	if t.Position > uint64(len(h.log)) {
		return false
	}
	e := &h.log[t.Position-1]
	q := &e.Request
	return e.Epoch == t.Epoch && q.Sender == proof.Sender{Number: t.Client} && q.Sequence == t.Sequence && q.Op == proof.OpTransfers && len(q.Transfers) == 1 &&
		t.Transfer == proof.Transfer{From: q.Transfers[0].From, To: q.Transfers[0].To, Amount: q.Transfers[0].Amount} &&
		e.Outcome.Name() == strings.Replace(t.Outcome, "settled", "done", 1)
}

// isIn says whether an epoch has a position. A close is the last of one epoch, and where the next begins.
func (h *history) isIn(epoch, position uint64) bool {
	if position == 0 || position > uint64(len(h.log)) {
		return position == 0 && epoch <= 1
	}
	e := &h.log[position-1]
	return epoch == e.Epoch || epoch == e.Epoch+1 && e.Kind == proof.EntryClose
}

// labReads holds their reads against the model, and against what each client had seen.
func (c *checker) labReads() {
	var seen [lab.Clients]frontier
	for _, call := range byEnd(slices.Concat(c.Lab.Transfers, c.Lab.Reads)) {
		seen[call.Client].raise(call.Ended, call.Position)
	}
	for _, r := range c.Lab.Reads {
		if !c.isIn(r.Epoch, r.Position) || r.Transfer.Amount != c.ledger.accountAt(r.Transfer.From, r.Position).Balance {
			c.fail("lab: wrong read", "%+v", r)
		}
		if r.Position < seen[r.Client].before(r.Sent) {
			c.fail("lab: went back", "%+v", r)
		}
	}
}

// lastOf gives a copy of the call that ended last, in its place, to be changed.
func lastOf(calls *[]lab.Call) *lab.Call {
	*calls = byEnd(*calls)
	return &(*calls)[len(*calls)-1]
}

var labPlants = []plant{
	{"lab: lost or moved", "a transfer is one place off", func(h *history) { lastOf(&h.Lab.Transfers).Position-- }},
	{"lab: lost or moved", "or has another outcome", func(h *history) { lastOf(&h.Lab.Transfers).Outcome = "late" }},
	{"lab: reordered", "a transfer is due after its place was taken", func(h *history) { lastOf(&h.Lab.Transfers).Position = 1 }},
	{"lab: long wait", "a transfer takes a minute", func(h *history) { lastOf(&h.Lab.Transfers).Sent = h.Load.From.Add(-time.Minute) }},
	{"lab: stall", "no receipt comes for an hour", func(h *history) { lastOf(&h.Lab.Transfers).Ended = h.Load.To.Add(time.Hour) }},
	{"lab: dropped", "a transfer gets no receipt", func(h *history) { lastOf(&h.Lab.Transfers).Position = 0 }},
	{"lab: not caught up", "a restarted node gives an old balance", func(h *history) { h.restarted(h.answer("get_balance")) }},
	{"lab: wrong read", "a balance is one too high", func(h *history) { lastOf(&h.Lab.Reads).Transfer.Amount++ }},
	{"lab: wrong read", "or names another epoch", func(h *history) { lastOf(&h.Lab.Reads).Epoch += 2 }},
	{"lab: went back", "a read is older than its client had seen", func(h *history) { lastOf(&h.Lab.Reads).Position = 0 }},
}
