package promises

import (
	"cmp"
	"slices"

	"outsider/proof"
)

// notes is the model's part for "Allowances and approvals", "Netting" and "Returns" in docs/reference/ledger.md.
// Each member has its own notes, so a sender finds no payment that was queued or proved at another.
type notes struct {
	log        []proof.Entry
	treasuries map[uint32]*uint32 // by member
	caps       map[grant]*proof.Caps
	spent      map[grantDay]uint64
	drawn      map[uint64][]grantDay // by hold
	approvers  map[uint64]*approver
	approvals  map[approval]uint64 // when each ends
	queue      map[uint64]queued
	left       map[paymentID]uint64 // of each that is proved
	pins       map[[2]uint64]bool   // by member and position
	reversals  []func()             // of what the present entry has changed
}

type grant struct {
	account uint64
	client  uint32
}

type grantDay struct {
	grant
	cutoff uint64
}

type approver struct {
	client       uint32
	above, since uint64
}

type approval struct {
	since    uint64
	by       client // the approver, with the key that it signed with
	spender  uint32
	transfer proof.Transfer
}

type queued struct {
	sender   uint32
	as       client
	transfer proof.Transfer
	deal     *proof.Hash
	ends     uint64
}

type paymentID struct {
	position uint64
	index    uint32
}

// put changes a map in a way that rollBack reverses.
func put[K comparable, V any](l *ledger, m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	old := (*m)[key]
	(*m)[key], l.reversals = value, append(l.reversals, func() { (*m)[key] = old })
}

// drawsOn gives the allowances that a debit counts against: its sender's, and then the cap that the account has for its owner.
func (l *ledger) drawsOn(sender uint32, t proof.Transfer) (days []grantDay) {
	owner := l.accounts[t.From].Owner
	treasury := l.treasuries[l.clients[owner].member]
	if treasury != nil && *treasury == sender && l.owns(sender, t.To) == "" {
		return nil // a sweep
	}
	if owner != sender {
		days = append(days, grantDay{grant{t.From, sender}, l.cutoff})
	}
	if own := (grant{t.From, owner}); l.caps[own] != nil {
		days = append(days, grantDay{own, l.cutoff})
	}
	return days
}

// approvalOf gives the approval that a debit needs, if it needs one.
func (l *ledger) approvalOf(sender uint32, t proof.Transfer) (approval, bool) {
	if rule := l.approvers[t.From]; rule != nil && t.Amount > rule.above {
		return approval{rule.since, l.clients[rule.client], sender, t}, true
	}
	return approval{}, false
}

func (l *ledger) withinLimits(sender uint32, t proof.Transfer) (why string) {
	if !l.exists(t.From) {
		return "unknown_account"
	}
	for _, day := range l.drawsOn(sender, t) {
		caps := l.caps[day.grant]
		if caps == nil {
			return "not_owner"
		}
		why = cmp.Or(why, unless(t.Amount <= caps.PerPayment, "above_payment_cap"), unless(t.Amount <= caps.PerDay-min(caps.PerDay, l.spent[day]), "above_daily_cap"))
	}
	a, needed := l.approvalOf(sender, t)
	return cmp.Or(why, unless(!needed || l.time < l.approvals[a], "not_approved"))
}

func (l *ledger) useLimits(sender uint32, t proof.Transfer) {
	for _, day := range l.drawsOn(sender, t) {
		put(l, &l.spent, day, l.spent[day]+t.Amount)
	}
	if a, needed := l.approvalOf(sender, t); needed {
		put(l, &l.approvals, a, 0)
	}
}

// giveBack takes a hold that was not paid off the count of the day on which it was placed.
func (l *ledger) giveBack(h *proof.Hold) {
	for _, day := range l.drawn[h.ID] {
		put(l, &l.spent, day, l.spent[day]-h.Transfer.Amount)
	}
}

func (l *ledger) serves(member, client uint32) string {
	return unless(int(client) < len(l.clients) && l.clients[client].member == member, "unknown_client")
}

func (l *ledger) allow(member uint32, q proof.Body) string {
	put(l, &l.caps, grant{q.Account, q.Client}, q.Caps)
	mayCap := q.Sender.Kind == proof.Operator && l.version >= 5
	return cmp.Or(l.serves(member, q.Client), unless(mayCap || l.owns(q.Client, q.Account) != "", "unknown_client"))
}

// setLimit is for operators. Like the functions below, it leaves a refused request's changes to rollBack.
func (l *ledger) setLimit(member uint32, q proof.Body) (why string) {
	var treasury *uint32
	var rule *approver
	if q.Some {
		treasury, rule, why = &q.Client, &approver{q.Client, q.Number, l.position}, l.serves(member, q.Client)
	}
	switch q.Op {
	case proof.OpSetTreasury:
		put(l, &l.treasuries, member, treasury)
		return why
	case proof.OpRequireApproval:
		put(l, &l.approvers, q.Account, rule)
	default:
		why = l.allow(member, q)
	}
	return cmp.Or(l.banks(member, q.Account), why)
}

func (l *ledger) forBanks(sender uint32, q proof.Body) (why string) {
	ends := l.time + uint64(q.Seconds)*microseconds
	switch q.Op {
	case proof.OpSetAllowance:
		return cmp.Or(l.owns(sender, q.Account), l.allow(l.clients[sender].member, q))
	case proof.OpApprovePayment:
		rule := l.approvers[q.Transfers[0].From]
		if rule == nil || rule.client != sender || q.Client == sender {
			return "not_approver"
		}
		put(l, &l.approvals, approval{rule.since, l.clients[sender], q.Client, q.Transfers[0]}, ends)
	case proof.OpQueue:
		if l.version >= 3 && q.Deadline != nil {
			ends = min(ends, *q.Deadline)
		}
		var deal *proof.Hash
		if len(q.Others) > 0 {
			deal = new(proof.Deal(slices.Concat(q.Transfers, q.Others)))
		}
		put(l, &l.queue, l.position, queued{sender, l.clients[sender], q.Transfers[0], deal, ends})
		if why = l.mayOwe(sender, q.Transfers[0]); why != "" {
			return why
		}
		return cmp.Or(unless(!l.isTooLarge(q.Transfers[0], false), "above_largest_amount"), unless(l.version < 3 || fitsOneSet(slices.Concat(q.Transfers, q.Others)), "overflow"))
	case proof.OpUnqueue:
		p := l.queue[q.Number]
		put(l, &l.queue, q.Number, queued{})
		return cmp.Or(unless(l.time < p.ends && l.memberOf(sender) == l.memberOf(p.sender), "not_queued"), unless(p.sender == sender || l.owns(sender, p.transfer.From) == "", l.fromVersion3("not_queued", "not_owner")))
	}
	return ""
}

// fitsOneSet reports whether the transfers pay each account less than 2^63 in all.
func fitsOneSet(transfers []proof.Transfer) bool {
	credits := map[uint64]uint64{}
	for _, t := range transfers {
		if t.Amount >= 1<<63-credits[t.To] {
			return false
		}
		credits[t.To] += t.Amount
	}
	return true
}

func (l *ledger) settleNet(q proof.Body) (o proof.Outcome, why string) {
	for i, t := range q.Transfers {
		p := l.queue[q.Positions[i]]
		if l.time >= p.ends || p.transfer != t || p.as != l.clients[p.sender] || p.deal != nil && *p.deal != proof.Deal(q.Transfers) {
			why = "not_queued"
		} else {
			why = l.mayOwe(p.sender, t)
		}
		if why != "" {
			l.rollBack()
			return proof.Outcome{Kind: proof.BatchRefused, Refusals: []proof.Refusal{{Index: uint32(i), Why: why}}}, ""
		}
		l.useLimits(p.sender, t)
		put(l, &l.queue, q.Positions[i], queued{})
	}
	for _, t := range q.Transfers {
		l.move("net_credit", t, 0, 1)
	}
	for _, t := range q.Transfers {
		why = cmp.Or(why, l.covers(t))
		l.move("net_debit", t, -1, 0)
	}
	return o, why
}

// provePayment does not climb the proof. A true entry may thus be taken or put off, but a false one is never taken.
func (l *ledger) provePayment(sender uint32, q proof.Body, logged proof.Outcome) (o proof.Outcome, why string) {
	e, err := q.Claim.Entry()
	if err != nil {
		return o, "unknown_payment"
	}
	t, made := e.Payment(q.Seconds)
	id, pin := paymentID{e.Position, q.Seconds}, [2]uint64{uint64(l.clients[sender].member), e.Position}
	switch {
	case !made || e.Position == 0 || e.Position >= l.position:
		why = "unknown_payment"
	case !l.exists(t.To):
		why = "unknown_account"
	case l.accounts[t.To].Owner != sender:
		why = "not_payee"
	case logged.Kind == proof.Done && e.Hash == l.log[e.Position-1].Hash:
		if _, proved := l.left[id]; !proved {
			put(l, &l.left, id, t.Amount)
		}
	case l.pins[pin]:
		why = "not_proved"
	default:
		o.Kind = proof.Pinned
		put(l, &l.pins, pin, true)
	}
	return o, why
}

func (l *ledger) returnPayment(sender uint32, q proof.Body) string {
	t, id := q.Transfers[0], paymentID{q.Number, q.Seconds}
	left, proved := l.left[id]
	if !proved {
		return "unknown_payment"
	}
	paid, _ := l.log[id.position-1].Payment(id.index)
	if why := cmp.Or(unless(paid.From == t.To && paid.To == t.From && l.banks(l.clients[sender].member, paid.To) == "", "unknown_payment"),
		unless(l.owns(sender, t.From) == "", l.fromVersion3("unknown_payment", "not_payee")), unless(t.Amount <= left, "return_too_large")); why != "" {
		return why
	}
	put(l, &l.left, id, left-t.Amount)
	return l.pay("return", sender, t)
}
