package promises

import (
	"slices"

	"outsider/proof"
)

// key is a sender's idempotency key.
type key struct {
	sender proof.Sender
	tag    proof.Tag
}

// keyring is the model's part for "Idempotency keys" and "Key books" in docs/reference/ledger.md.
type keyring struct {
	tags   map[key]uint64          // the first sequence with each permanent tag
	stamps map[key]uint64          // the position of each tag's latest stamp
	books  map[proof.Sender]uint64 // the position of the latest stamp in each book that is open
	barred map[int]string          // the transfers of the present request that their keys stop
}

func newKeyring() keyring {
	return keyring{tags: map[key]uint64{}, stamps: map[key]uint64{}, books: map[proof.Sender]uint64{}, barred: map[int]string{}}
}

// useKeys comes before all else that a request does. It gives the outcome if the request's key stops it.
func (l *ledger) useKeys(q proof.Request, logged proof.Outcome) (o proof.Outcome, isStopped bool) {
	clear(l.barred)
	if tag, has := q.Tag(); has {
		k := key{q.Sender, tag}
		if first, isUsed := l.tags[k]; isUsed {
			return proof.Outcome{Kind: proof.Repeated, Number: first}, true
		}
		if _, hasBook := l.books[q.Sender]; hasBook {
			return refused("keys_moved"), true
		}
		if !l.onlyAsks(q) {
			l.tags[k] = q.Sequence
		}
	}
	checked, tags := q.Book()
	for i, tag := range tags {
		k := key{q.Sender, tag}
		first, isPermanent := l.tags[k]
		latest := l.books[q.Sender]
		// A book keeps its stamps in a fixed space, so it may take another tag's for this one's. Only the log can say whether it has.
		mayBeStamped := latest > checked && slices.Contains(logged.Refusals, proof.Refusal{Index: uint32(i), Why: "behind"})
		switch l.books[q.Sender] = latest; {
		case isPermanent && len(tags) == 1:
			return proof.Outcome{Kind: proof.Repeated, Number: first}, true
		case isPermanent:
			l.barred[i] = "key_in_use"
		case !l.onlyAsks(q) && (l.stamps[k] > checked || mayBeStamped || checked >= l.position):
			l.barred[i] = "behind"
		default:
			l.stamps[k], l.books[q.Sender] = l.position, l.position
		}
	}
	return refused(l.barred[0]), len(tags) == 1 && len(l.barred) == 1
}

func (l *ledger) onlyAsks(q proof.Request) bool { return q.Op == proof.OpVoid && l.time >= *q.Deadline }

const (
	bookkeeper = 3  // the payer that moves its keys to a book
	bookOpens  = 60 // at this sequence
)

// addKeys gives half of the requests a key, which is often one that was used lately or long ago. All payers draw from the same keys.
// Some of those requests only ask about the key, or call it off.
func (p *payer) addKeys(b *proof.Body) {
	if p.rng.IntN(2) == 0 {
		return
	}
	next := uint64(len(p.bodies))
	anyTag := func() proof.Tag {
		number := next + 4 - p.rng.Uint64N([]uint64{5, 5, 5, next + 5}[p.rng.IntN(4)])
		return proof.Tag{number / 2, number % 2} // each shares either half with others
	}
	switch p.rng.IntN(12) {
	case 0:
		*b = proof.Body{Op: proof.OpVoid, Deadline: new(uint64(1))}
	case 1:
		*b = proof.Body{Op: proof.OpVoid}
	}
	usesBook, isBatch := p.Number == bookkeeper && next >= bookOpens && p.rng.IntN(6) > 0, b.Op == proof.OpTransfers && len(b.Transfers) > 1
	if b.Deadline == nil || usesBook && isBatch {
		b.Deadline = new(uint64(proof.NoDeadline))
	}
	if !usesBook {
		b.SetTag(anyTag())
		return
	}
	tags := []proof.Tag{anyTag()}
	for isBatch && len(tags) < len(b.Transfers) {
		b.AllOrNothing, tags = false, append(tags, anyTag())
	}
	seen := p.Seen()
	b.SetBook([]uint64{seen, seen, seen, seen / 2, seen + 50}[p.rng.IntN(5)], tags)
}

// outcome gives the last one in the log with that name, of a request that fits, to be changed.
func (h *history) outcome(name string, fits func(*proof.Request) bool) *proof.Outcome {
	for i := len(h.log) - 1; i >= 0; i-- {
		if e := &h.log[i]; e.Kind == proof.EntryRequest && e.Outcome.Name() == name && fits(&e.Request) {
			return &e.Outcome
		}
	}
	panic("the run has nothing to plant it in")
}

func does(op proof.Op) func(*proof.Request) bool {
	return func(q *proof.Request) bool { return q.Op == op }
}

var keyPlants = []plant{
	{"wrong outcome", "a key pays twice", func(h *history) { *h.outcome("repeated", does(proof.OpTransfers)) = proof.Outcome{} }},
	{"wrong outcome", "a repeat names another request", func(h *history) { h.outcome("repeated", does(proof.OpVoid)).Number++ }},
	{"wrong outcome", "a new key is taken for an old one", func(h *history) {
		h.outcome("done", func(q *proof.Request) bool { _, has := q.Tag(); return has }).Kind = proof.Repeated
	}},
	{"wrong outcome", "a permanent tag pays beside a book", func(h *history) { *h.outcome("keys_moved", does(proof.OpTransfers)) = proof.Outcome{} }},
	{"wrong outcome", "a book pays a key that its signer cannot have checked", func(h *history) {
		*h.outcome("behind", func(q *proof.Request) bool {
			checked, _ := q.Book()
			return checked < uint64(len(h.log)) && h.stampedAfter(q, checked)
		}) = proof.Outcome{}
	}},
}

// stampedAfter says whether an earlier request for the book has paid under the same tag since a position.
func (h *history) stampedAfter(q *proof.Request, position uint64) bool {
	_, own := q.Book()
	for i := position; i < uint64(len(h.log)) && &h.log[i].Request != q; i++ {
		e := &h.log[i]
		if _, tags := e.Request.Book(); e.Request.Sender == q.Sender && e.Outcome.Kind == proof.Done && slices.Contains(tags, own[0]) {
			return true
		}
	}
	return false
}
