package proof

import (
	"bytes"
	"cmp"
	"slices"
)

// The operations of protocol version 2.
const (
	OpSetEndpoints Op = iota + 32
	OpSetSettlementAccounts
	OpSetEncryptionKey
	OpSetCredential
	OpRevokeCredential
	OpDetailed
	OpMessage
	OpProvePayment    // Seconds is the index
	OpSetAllowance    // Account, Client and Caps
	OpSetTreasury     // Client, if Some
	OpRequireApproval // Account, and if Some, Client and the amount in Number
	OpApprovePayment  // Client is the spender
	OpQueue
	OpUnqueue // Number is the position
	OpSettleNet
	OpFence
	OpCosignedAnswer         // this and the next are of version 4
	OpNameCosigner           // Key is the node's
	OpSetParticipantAccounts // this and the next are of version 5
	OpSetSignedOff
)

// Caps are those of an allowance.
type Caps struct{ PerPayment, PerDay uint64 }

// Claim is an entry and its range proof, which need not be true.
type Claim struct {
	Raw           []byte
	Before, After []Hash
}

// ClaimOf takes one from a receipt.
func ClaimOf(receipt []byte) *Claim {
	r := &reader{data: receipt}
	readEntry(r)
	return &Claim{slices.Clone(r.since(0)), list(r, (*reader).hash), list(r, (*reader).hash)}
}

// Entry decodes what is claimed.
func (c *Claim) Entry() (Entry, error) {
	r := &reader{data: c.Raw}
	e := readEntry(r)
	return e, r.end()
}

// Payment gives the one that an entry made at an index, if any.
func (e Entry) Payment(index uint32) (t Transfer, made bool) {
	q, o := e.Request, e.Outcome
	switch {
	case e.Kind != EntryRequest:
	case q.Op == OpAccept && o.Kind == Resolved && index == 0:
		return o.Hold.Transfer, true
	case q.Op == OpAccept && o.Kind == Resolved && index == 1 && o.Hold.Counter != nil:
		return *o.Hold.Counter, true
	case q.Op != OpTransfers && q.Op != OpReturn && q.Op != OpSettleNet, int(index) >= len(q.Transfers):
	default:
		return q.Transfers[index], o.Kind == Done ||
			o.Kind == PartlyRefused && !slices.ContainsFunc(o.Refusals, func(r Refusal) bool { return r.Index == index })
	}
	return t, false
}

// Deal is the hash that binds some transfers to each other.
func Deal(legs []Transfer) Hash {
	c := coder{}
	c.count(len(legs))
	for _, t := range slices.SortedFunc(slices.Values(legs), func(a, b Transfer) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Amount, b.Amount), bytes.Compare(a.Reference[:], b.Reference[:]))
	}) {
		c.transfer(&t)
	}
	return hash("net set", c.out)
}

// sized codes a list's length, and gives the list for its items to be coded.
func sized[T any](c *coder, items *[]T) []T {
	if n := c.count(len(*items)); c.in != nil {
		*items = make([]T, n)
	}
	return *items
}

func (b *Body) optionalClient(c *coder) bool {
	if b.Some = c.flag(b.Some); b.Some {
		c.u32(&b.Client)
	}
	return b.Some
}

// readFields takes those of an operation of the directory, or of one with details, as they are.
func readFields(r *reader, op Op) []byte {
	start := r.at
	switch op {
	case OpSetEndpoints:
		list(r, func(r *reader) [][]byte { r.bytes(); return list(r, (*reader).bytes) })
	case OpSetSettlementAccounts:
		list(r, (*reader).u64)
	case OpSetEncryptionKey, OpRevokeCredential:
		r.hash()
	case OpSetCredential:
		if r.hash(); r.choice(3) == 0 {
			r.u32()
		}
		if r.flag() {
			r.u64()
		}
	case OpDetailed:
		if r.flag() {
			r.bytes()
		}
		if r.flag() {
			r.take(r.count()*(32+32+48) + 32)
			r.bytes()
		}
		new(Body).codeOperation(&coder{in: r})
	case OpMessage:
		r.take(8 + 8 + 16)
	}
	return r.since(start)
}

func (b *Body) codeForBanks(c *coder) {
	switch b.Op {
	default:
		if c.in != nil {
			b.Fields = append(b.Fields, readFields(c.in, b.Op)...)
		} else {
			c.fixed(b.Fields)
		}
	case OpProvePayment:
		c.u32(&b.Seconds)
		c.fixed(sized(c, &made(&b.Claim).Raw))
		for _, hashes := range []*[]Hash{&b.Claim.Before, &b.Claim.After} {
			for i := range sized(c, hashes) {
				c.fixed((*hashes)[i][:])
			}
		}
	case OpSetAllowance:
		c.u64(&b.Account)
		if c.u32(&b.Client); c.flag(b.Caps != nil) {
			c.u64(&made(&b.Caps).PerPayment, &made(&b.Caps).PerDay)
		}
	case OpSetTreasury:
		b.optionalClient(c)
	case OpRequireApproval:
		if c.u64(&b.Account); b.optionalClient(c) {
			c.u64(&b.Number)
		}
	case OpApprovePayment:
		c.u32(&b.Client)
		c.transfer(&b.transfers(1)[0])
		c.u32(&b.Seconds)
	case OpQueue:
		c.transfer(&b.transfers(1)[0])
		c.u32(&b.Seconds)
		for i := range sized(c, &b.Others) {
			c.transfer(&b.Others[i])
		}
	case OpUnqueue:
		c.u64(&b.Number)
	case OpSettleNet:
		for i := range b.transfers(len(sized(c, &b.Positions))) {
			c.u64(&b.Positions[i])
			c.transfer(&b.Transfers[i])
		}
	}
}
