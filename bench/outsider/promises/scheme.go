package promises

import (
	"cmp"
	"math/rand/v2"
	"time"

	"outsider/proof"
)

type largest struct {
	isSet     bool
	amount    uint64
	holdsOnly bool
}

// scheme is the model's part for "The scheme" in docs/reference/ledger.md, without indirect participants.
type scheme struct {
	timeLimit uint32 // in seconds; 0 for none
	largest   map[proof.Currency]largest
	signedOff map[uint32]bool // by member
}

func newScheme() scheme {
	return scheme{largest: map[proof.Currency]largest{}, signedOff: map[uint32]bool{}}
}

func (l *ledger) crossesBanks(t proof.Transfer) bool {
	banks := l.banksOf(t)
	return banks[0] != banks[1]
}

func (l *ledger) isTooLarge(t proof.Transfer, isHold bool) bool {
	limit := l.largest[l.accounts[t.From].Currency]
	return limit.isSet && t.Amount > limit.amount && (isHold || !limit.holdsOnly) && l.crossesBanks(t)
}

// limitHold gives the time at which a hold really expires, or its refusal.
func (l *ledger) limitHold(t proof.Transfer, asked uint64) (expires uint64, why string) {
	if !l.crossesBanks(t) {
		return asked, ""
	}
	if expires = asked; l.timeLimit > 0 {
		expires = min(asked, l.time+uint64(l.timeLimit)*microseconds)
	}
	return expires, cmp.Or(unless(!l.isTooLarge(t, true), "above_largest_amount"), unless(!l.signedOff[l.banksOf(t)[1]], "payee_signed_off"))
}

func (l *ledger) setScheme(m *proof.Motion) (why string) {
	if m.Kind == proof.SetTimeLimit {
		why, l.timeLimit = unless(l.timeLimit != m.Seconds, "already_approved"), m.Seconds
		return why
	}
	var limit largest
	if m.Largest != nil {
		limit = largest{true, *m.Largest, m.HoldsOnly}
	}
	why, l.largest[m.Currency] = unless(l.largest[m.Currency] != limit, "already_approved"), limit
	return why
}

// runScheme keeps changing the time limit and the largest amounts, within what the payers ask for, and has banks sign off and on.
func (s *script) runScheme() {
	for rng := rand.New(rand.NewPCG(s.r.Seed, 4)); s.acting.Err() == nil; time.Sleep(time.Duration(rng.IntN(600)) * time.Millisecond) {
		switch draw := rng.IntN(10); {
		case draw < 2:
			s.move(proof.Motion{Kind: proof.SetTimeLimit, Seconds: rng.Uint32N(3)})
		case draw < 6:
			m := proof.Motion{Kind: proof.SetLargest, Currency: []proof.Currency{eur, usd}[draw%2]}
			if rng.IntN(5) > 0 {
				m.Largest, m.HoldsOnly = new(20*rng.Uint64N(7)), rng.IntN(3) == 0
			}
			s.move(m)
		default:
			s.do(s.n.Operators[rng.IntN(4)], proof.Body{Op: proof.OpSetSignedOff, SignedOff: draw == 6})
		}
	}
}

// addLimitsAndKeys has some holds end at a fixed moment, which a halt may pass before they are placed or accepted.
func (p *payer) addLimitsAndKeys(b *proof.Body) {
	if b.Op == proof.OpHold && p.rng.IntN(3) == 0 {
		b.Seconds, b.Deadline = 0, new(uint64(time.Now().UnixMicro())+p.rng.Uint64N(3*microseconds))
	}
	p.addKeys(b)
}

var schemePlants = []plant{
	{"wrong outcome", "a transfer passes the largest amount", func(h *history) {
		*h.outcome("above_largest_amount", does(proof.OpTransfers)) = proof.Outcome{}
	}},
	{"wrong outcome", "so does a hold", func(h *history) {
		*h.outcome("above_largest_amount", does(proof.OpHold)) = proof.Outcome{Kind: proof.Held}
	}},
	{"wrong outcome", "a bank that has signed off gets a hold", func(h *history) {
		*h.outcome("payee_signed_off", does(proof.OpHold)) = proof.Outcome{Kind: proof.Held}
	}},
	{"wrong outcome", "a hold outlasts the time limit", func(h *history) {
		for i := range h.log {
			if e := &h.log[i]; e.Outcome.Kind == proof.Held {
				e.Outcome.Expires = max(e.Outcome.Expires, e.Time+uint64(e.Request.Seconds)*microseconds)
			}
		}
	}},
	{"wrong outcome", "a hold is placed after its fixed end", func(h *history) {
		*h.outcome("late", func(q *proof.Request) bool { return q.Op == proof.OpHold && q.Seconds == 0 }) = proof.Outcome{Kind: proof.Held}
	}},
	{"wrong outcome", "or accepted after it", func(h *history) {
		*h.outcome("hold_expired", does(proof.OpAccept)) = proof.Outcome{Kind: proof.Resolved}
	}},
}
