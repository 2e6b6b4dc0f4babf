package promises

import (
	"math/rand/v2"
	"slices"
	"time"

	"outsider/proof"
)

// post has a payer send something soon, unless it has too much to send.
func (p *payer) post(b proof.Body) {
	select {
	case p.inbox <- b:
	default:
	}
}

func (s *script) ownerOf(account uint64) *payer {
	return s.payers[s.swapped(account)/accountsEach%payers]
}

// followPayment has some payments proved, truly or not, and each proof followed by returns, which may add up to too much.
func (p *payer) followPayment(e proof.Entry, receipt []byte, dice uint64) {
	rng, q := rand.New(rand.NewPCG(dice, 0)), e.Request
	if q.Op == proof.OpProvePayment {
		claimed, _ := q.Claim.Entry()
		t, _ := claimed.Payment(q.Seconds)
		for range 2 {
			back := proof.Transfer{From: t.To, To: t.From ^ rng.Uint64N(10)/9, Amount: t.Amount/(1+rng.Uint64N(2)) + rng.Uint64N(5)/4}
			p.s.ownerOf(t.To + rng.Uint64N(10)/9*accountsEach).post(
				proof.Body{Op: proof.OpReturn, Transfers: []proof.Transfer{back}, Number: claimed.Position, Seconds: q.Seconds})
		}
		if rng.IntN(4) == 0 {
			p.post(proof.Body{Op: q.Op, Claim: q.Claim, Seconds: q.Seconds})
		}
	} else if rng.IntN(25) == 0 || q.Op == proof.OpSettleNet && e.Outcome.Kind == proof.Done && rng.IntN(3) == 0 {
		b := proof.Body{Op: proof.OpProvePayment, Claim: proof.ClaimOf(receipt), Seconds: rng.Uint32N(1 + rng.Uint32N(2*uint32(max(1, len(q.Transfers)))))}
		if rng.IntN(8) == 0 {
			b.Claim.Raw[0] ^= 1 // the same payment at another position, to be returned once more
		}
		t, _ := e.Payment(b.Seconds)
		p.s.ownerOf(t.To + rng.Uint64N(10)/9*accountsEach).post(b)
	}
}

// followQueued has a queued payment answered by its mirror image, and then both settled: whole, in part, twice over, or altered.
func (p *payer) followQueued(e proof.Entry, dice uint64) {
	if e.Request.Op != proof.OpQueue || e.Outcome.Kind != proof.Done {
		return
	}
	t := e.Request.Transfers[0]
	set := proof.Body{Op: proof.OpSettleNet, Transfers: []proof.Transfer{t}, Positions: []uint64{e.Position}}
	if first, waits := p.s.legs.LoadAndDelete(mirror(t)); waits {
		set.Transfers, set.Positions = append(set.Transfers, mirror(t)), append(set.Positions, first.(uint64))
	} else {
		p.s.legs.Store(t, e.Position)
		p.s.ownerOf(t.To).post(proof.Body{Op: proof.OpQueue, Transfers: []proof.Transfer{mirror(t)}, Seconds: 10, Others: slices.Repeat([]proof.Transfer{t}, len(e.Request.Others))})
		if dice%7 > 1 {
			return
		}
	}
	switch dice % 10 {
	case 0:
		set.Transfers, set.Positions = append(set.Transfers, t), append(set.Positions, e.Position)
	case 1:
		set.Transfers[0].To ^= 1
	case 2:
		p.s.ownerOf([]uint64{t.From, t.To}[dice/10%2]).post(proof.Body{Op: proof.OpUnqueue, Number: e.Position})
	case 3:
		p.post(set)
	}
	p.s.payers[dice%3].post(set)
}

func mirror(t proof.Transfer) proof.Transfer {
	t.From, t.To = t.To, t.From
	return t
}

// colleague draws a busy client of the same one of four members, and now and then another's.
func colleague(rng *rand.Rand, of int) uint32 { return uint32((of+rng.IntN(12)/11)%4 + 4*rng.IntN(2)) }

func drawAllowance(rng *rand.Rand, account uint64, client uint32) proof.Body {
	b := proof.Body{Op: proof.OpSetAllowance, Account: account, Client: client}
	if rng.IntN(5) > 0 {
		b.Caps = &proof.Caps{PerPayment: 20 * (1 + rng.Uint64N(4)), PerDay: 20 * rng.Uint64N(30)}
	}
	return b
}

// drawForBanks draws from few accounts and amounts, so that approvals meet their payments and caps are met exactly.
func (p *payer) drawForBanks() proof.Body {
	transfer := func() proof.Transfer {
		return proof.Transfer{From: uint64(colleague(p.rng, p.Number)) * accountsEach,
			To: uint64(colleague(p.rng, p.Number+p.rng.IntN(2))) * accountsEach, Amount: 20 * (1 + p.rng.Uint64N(3))}
	}
	t, other := transfer(), colleague(p.rng, p.Number)
	b := proof.Body{Op: proof.OpTransfers, Transfers: []proof.Transfer{t}, Seconds: 1 + p.rng.Uint32N(8)}
	switch draw := p.rng.IntN(20); {
	case draw < 2:
		return drawAllowance(p.rng, t.From, other)
	case draw < 7:
		b.Op, b.Client = proof.OpApprovePayment, other
	case draw < 11:
		if b.Op = proof.OpQueue; draw%2 == 0 {
			b.Transfers[0].Amount *= 1000 // more than anyone has
		}
		if draw < 9 {
			b.Others = []proof.Transfer{mirror(b.Transfers[0])}
		}
	case draw < 14:
		b.Op, b.Seconds = proof.OpHold, 1
	case draw < 16:
		b.Transfers, b.AllOrNothing = append(b.Transfers, t, transfer()), draw%2 == 0
	}
	return b
}

// banks is chaos, while operators keep changing the limits that the payers try to get around.
func (s *script) banks() {
	s.work.Go(func() {
		for rng := rand.New(rand.NewPCG(s.r.Seed, 2)); s.acting.Err() == nil; time.Sleep(100 * time.Millisecond) {
			member := rng.IntN(4)
			b := drawAllowance(rng, uint64(colleague(rng, member))*accountsEach, colleague(rng, member))
			b.Op, b.Some, b.Number = b.Op+proof.Op(rng.IntN(3)), rng.IntN(2) == 0, 20*rng.Uint64N(3)
			s.do(s.n.Operators[member], b)
		}
	})
	s.chaos()
}
