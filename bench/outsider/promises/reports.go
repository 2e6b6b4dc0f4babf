package promises

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"outsider/proof"
)

const callBound = 30 * time.Second // for a call of an SDK that has a deadline of six seconds, with the start of its process

// reports holds what the SDKs told their users against the log and the model.
func (c *checker) reports() {
	if len(c.Reports) == 0 {
		return
	}
	entries := map[[16]byte][]uint64{}
	for i, e := range c.log {
		if q := &e.Request; e.Kind == proof.EntryRequest && q.Sender == (proof.Sender{Number: user}) && q.Op == proof.OpTransfers {
			entries[q.Transfers[0].Reference] = append(entries[q.Transfers[0].Reference], uint64(i+1))
		}
	}
	counts, final, payments := map[string]map[string]int{}, map[string]bool{}, map[string]*report{}
	for _, r := range c.Reports {
		if counts[r.Program] == nil {
			counts[r.Program] = map[string]int{}
		}
		counts[r.Program][strings.TrimSpace(r.Method+" "+r.Error)]++
		if r.Error == unexpected {
			c.fail("SDK: error", "%v: %s", r, r.Why)
		}
		if took := outside(c.Lags, r.Sent, r.Ended); took > callBound && !c.wasDown(r) {
			c.fail("SDK: no end", "%v took %v", r, took)
		}
		if r.Method == "pay" {
			payments[r.Name], final[r.Name] = r, final[r.Name] || r.Keyless || r.Error != unknown && r.Error != killed
			c.payment(r, entries[referenceOf(r.Name)])
		} else if r.Error == "" {
			c.reading(r)
		}
	}
	for name, r := range payments {
		if at := entries[referenceOf(name)]; len(at) > 1 {
			c.fail("SDK: paid twice", "%v is at %v", r, at)
		}
		if !final[name] {
			c.fail("SDK: no end", "%v never got a receipt: %s", r, r.Why)
		}
	}
	for _, program := range c.Programs {
		for _, method := range []string{"pay", "balance", "statement", "feed", "log"} {
			if counts[program][method] == 0 {
				c.fail("SDK: no end", "%s never completed a call of %s", program, method)
			}
		}
		c.figure("SDKs: %s: %v", program, counts[program])
	}
	c.throughOutages()
}

// wasDown excuses a call whose worker may have been waiting to connect.
func (c *checker) wasDown(r *report) bool {
	_, closed := c.frontiers()
	return outside(c.excused(closed), r.Sent, r.Ended) <= callBound
}

func (c *checker) payment(r *report, at []uint64) {
	switch {
	case r.Error == calledOff, r.Error == failed && !strings.HasSuffix(r.Name, twice): // there the other program may have begun later
		if len(at) > 0 {
			c.fail("SDK: a failure settled", "%v: %s, but it is at %v. %s", r, r.Error, at, r.Why)
		}
	case r.Error != "":
	case !slices.Contains(at, r.Position):
		c.fail("SDK: false receipt", "%v: says %d, but it is at %v", r, r.Position, at)
	default:
		e := &c.log[r.Position-1]
		if t := e.Request.Transfers[0]; e.Epoch != r.Epoch || (e.Outcome.Kind == proof.Done) != r.Done || t.From != r.Account || t.To != r.Other || t.Amount != r.Amount {
			c.fail("SDK: false receipt", "%v: says %+v, and the entry has %+v in epoch %d: %s", r, r.Result, t, e.Epoch, e.Outcome.Name())
		}
	}
}

// items gives the lines from one position through another as the SDKs do.
func items(lines []line, from, through uint64, balances bool) (want [][4]int64) {
	for _, l := range slices.Concat(byEntry(lines, from, through, len(lines))...) {
		if want = append(want, [4]int64{int64(l.position), int64(l.account), l.change}); balances {
			want[len(want)-1][3] = int64(l.balance)
		}
	}
	return want
}

// inEpoch says whether a ledger head can have both. The next committee's first may still be at the close.
func (c *checker) inEpoch(position, epoch uint64) bool {
	if position == 0 {
		return epoch <= 1
	}
	e := &c.log[position-1]
	return epoch == e.Epoch || epoch == e.Epoch+1 && e.Kind == proof.EntryClose
}

func (c *checker) reading(r *report) {
	l := c.ledger
	if r.shown() > uint64(len(c.log)) {
		c.fail("SDK: false read", "%v: position %d is beyond the log", r, r.shown())
		return
	}
	switch r.Method {
	case "balance", "statement":
		if r.Position < r.Floor {
			c.fail("SDK: went back", "%v: as of %d, after %d", r, r.Position, r.Floor)
		}
		if want := l.accountAt(r.Account, r.Position).Balance; r.Balance != want || !c.inEpoch(r.Position, r.Epoch) {
			c.fail("SDK: false read", "%v: %d at %d in epoch %d, and the replay has %d", r, r.Balance, r.Position, r.Epoch, want)
		}
		var since uint64
		fmt.Sscanf(r.Name, "%d:", &since)
		if want := items(l.statements[r.Account], since+1, r.Position, true); r.Method == "statement" &&
			(!slices.Equal(r.Items, want) || r.Opening != l.accountAt(r.Account, since).Balance) {
			c.fail("SDK: incomplete", "%v: opens with %d, and has %d lines through %d, where the replay has %d", r, r.Opening, len(r.Items), r.Position, len(want))
		}
	case "feed":
		lines, got := l.feeds[uint32(r.Account)], slices.Clone(r.Items)
		want := items(lines, r.Other, max(r.Next, 1)-1, false)
		for _, list := range [][][4]int64{got, want} { // the documents give no order to the accounts of one entry
			slices.SortStableFunc(list, func(a, b [4]int64) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) })
		}
		if !slices.Equal(got, want) {
			c.fail("SDK: incomplete", "%v: %d items before %d, where the replay has %d", r, len(got), r.Next, len(want))
		}
		if missed := items(lines, r.Other, r.Floor, false); len(got) == 0 && len(missed) > 0 {
			c.fail("SDK: went back", "%v: is empty after %d, but has %v", r, r.Floor, missed[0])
		}
	case "log":
		for i, got := range r.Items {
			if at := r.Other + uint64(i); at > uint64(len(c.log)) || got != [4]int64{int64(at), int64(c.log[at-1].Epoch), int64(c.log[at-1].Time)} {
				c.fail("SDK: false read", "%v: has %v for position %d", r, got, at)
			}
		}
	}
}

// report gives a copy of the last answer of a method that is not empty, in its place, to be changed.
func (h *history) report(method string) *report {
	for i, r := range slices.Backward(h.Reports) {
		if r.Method == method && r.Error == "" && r.shown() > 0 && (method != "statement" || len(r.Items) > 0) {
			changed := *r
			h.Reports = slices.Clone(h.Reports)
			h.Reports[i] = &changed
			return &changed
		}
	}
	panic("the run has nothing to plant it in")
}

// sdkPlants are for a record that has reports.
var sdkPlants = []plant{
	{"SDK: paid twice", "a key pays again under another sequence", func(h *history) { h.log = append(h.log, h.log[h.report("pay").Position-1]) }},
	{"SDK: false receipt", "a receipt names another entry", func(h *history) { h.report("pay").Position-- }},
	{"SDK: false receipt", "or another outcome", func(h *history) { r := h.report("pay"); r.Done = !r.Done }},
	{"SDK: a failure settled", "a payment that was made is said to be called off", func(h *history) { h.report("pay").Error = calledOff }},
	{"SDK: went back", "a balance is older than a receipt", func(h *history) { r := h.report("balance"); r.Floor = r.Position + 1 }},
	{"SDK: went back", "a feed has yet to reach a receipt", func(h *history) { r := h.report("feed"); r.Floor, r.Items, r.Next = r.shown(), nil, 0 }},
	{"SDK: false read", "a balance is one too high", func(h *history) { h.report("balance").Balance++ }},
	{"SDK: false read", "or names another epoch", func(h *history) { h.report("balance").Epoch += 2 }},
	{"SDK: false read", "the log skips an entry", func(h *history) { h.report("log").Other-- }},
	{"SDK: incomplete", "a statement skips a line", func(h *history) { r := h.report("statement"); r.Items = r.Items[1:] }},
	{"SDK: incomplete", "a feed skips an item", func(h *history) { r := h.report("feed"); r.Items = r.Items[1:] }},
	{"SDK: error", "a call fails among honest nodes", func(h *history) { h.report("balance").Error = unexpected }},
	{"SDK: no end", "a payment stays in doubt", func(h *history) { r := h.report("pay"); r.Name, r.Keyless, r.Error = "in doubt", false, unknown }},
	{"SDK: no end", "a call takes a minute", func(h *history) { h.report("balance").Sent = h.Load.From.Add(-time.Minute); h.wholeQuorum() }},
}
