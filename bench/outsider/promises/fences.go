package promises

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"outsider/api"
	"outsider/proof"
)

const fenceStep = 1 << 17 // a fence's sequence is a multiple of this

// fence voids each unused sequence below its own.
func (l *ledger) fence(s slot) proof.Outcome {
	before := l.windows[s.sender].at(l.position-1, window{})
	o := proof.Outcome{Kind: proof.Fenced, Number: before.floor}
	for sequence := before.floor; sequence < min(before.next, s.sequence); sequence++ {
		if l.places[slot{s.sender, sequence}] == 0 {
			continue
		}
		above := sequence - before.floor
		if index := uint32(above / 64); o.Used == nil || o.Used[len(o.Used)-1].Index != index {
			o.Used = append(o.Used, proof.Word{Index: index})
		}
		o.Used[len(o.Used)-1].Bits |= 1 << (above % 64)
	}
	l.fences[s.sender] = append(l.fences[s.sender], s.sequence)
	l.raiseFloor(s, s.sequence)
	return o
}

// takenAt gives the position of a sequence's entry, or else of the fence that voided it, or 0.
func (l *ledger) takenAt(s slot) uint64 {
	fences := l.fences[s.sender]
	if i, _ := slices.BinarySearch(fences, s.sequence); i < len(fences) && l.places[s] == 0 {
		s.sequence = fences[i]
	}
	return l.places[s]
}

// fences is chaos, while a client keeps racing a fence against payments with scattered sequences on both sides of it. Some fences are late.
func (s *script) fences() {
	signer, c := s.n.Clients[large], s.client(large)
	send := func(sequence uint64, b proof.Body) {
		time.Sleep(rand.N(100 * time.Millisecond))
		c.Submit(s.waiting, rand.IntN(len(c.Conns)), signer.Sign(sequence, b))
		about := api.Question{Sender: signer.Sender.String(), MinPosition: c.Seen()}
		c.Ask(s.waiting, rand.IntN(len(c.Conns)), "get_sequence", about)
		about.Sequence = sequence
		c.Ask(s.waiting, rand.IntN(len(c.Conns)), "get_receipt", about)
	}
	s.work.Go(func() {
		for round := uint64(1); s.acting.Err() == nil; round++ {
			var all sync.WaitGroup
			fence, at := proof.Body{Op: proof.OpFence}, round*fenceStep
			if round%5 == 0 {
				fence.Deadline = new(uint64(1))
			}
			all.Go(func() { send(at, fence) })
			for _, sequence := range []uint64{rand.Uint64N(at), at - fenceStep + 1, at - fenceStep + 2 + rand.Uint64N(99), at - 1 - rand.Uint64N(fenceStep-1), at - 2, at - 1, at + 2} {
				all.Go(func() { send(sequence, proof.Pay(proof.Transfer{From: largeAccount, Amount: 1})) })
			}
			all.Wait()
		}
	})
	s.chaos()
}
