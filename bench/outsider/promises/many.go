package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"outsider/cluster"
	"outsider/proof"
)

const (
	manySeats   = 150
	manyChanges = 30 // join, and as many leave
	manyCrashes = 43 // 29% of the stake, before and after
)

func manyGenesis(*rand.Rand) cluster.Genesis {
	g := newGenesis(time.Hour, 1000, slices.Repeat([]uint64{newcomerStake}, manySeats)...)
	g.Spare, g.Settings, g.Proxied = manyChanges, nil, false
	for i := range manySeats + manyChanges {
		g.Settings = append(g.Settings, cluster.Settings{Threads: 2, Statements: i%10 == 0})
	}
	return g
}

// many has 30 of 150 validators replaced. The leader and others that stay, with 29% of the stake, crash in the roll call. They are down until all
// joins and leaves have been made, which takes several closes, since a leave waits for absent members. The leavers are then erased.
func (s *script) many() {
	founders, newcomers := slices.Clone(s.founders()), s.n.Nodes[manySeats:]
	s.rng.Shuffle(len(founders), func(i, j int) { founders[i], founders[j] = founders[j], founders[i] })
	leavers, stayers := founders[:manyChanges], founders[manyChanges:]
	var all sync.WaitGroup
	requests := make([]func(), len(newcomers))
	for i, n := range newcomers {
		s.enrol(n)
		all.Go(func() { requests[i] = s.fund(n) })
	}
	if all.Wait(); !s.settle() {
		return
	}
	for i, askForSeat := range requests {
		all.Go(askForSeat)
		all.Go(func() { s.do(s.n.Operators[leavers[i].Number], proof.Body{Op: proof.OpLeave}) })
	}
	all.Wait()
	var victims []*cluster.Node
	for closes := 0; slices.ContainsFunc(leavers, s.seated) || slices.ContainsFunc(newcomers, func(n *cluster.Node) bool { return !s.seated(n) }); closes++ {
		if closes == 2*absencesToRemove {
			s.note("change not made", fmt.Sprintf("the committee has %d seats after %d closes", len(s.committee().Next), closes))
			break
		}
		epoch := s.committee().Epoch()
		s.closeEarly()
		from := time.Now()
		if victims == nil {
			if i := slices.Index(stayers, s.leader()); i > 0 {
				stayers[0], stayers[i] = stayers[i], stayers[0]
			}
			victims = stayers[:manyCrashes]
			cluster.Kill(victims...)
			s.say("killed %v in the roll call", numbers(victims))
		}
		closed := cluster.Await(5*recovery, func() bool { return s.committee().Epoch() > epoch })
		s.keep(func() { s.r.RollCalls = append(s.r.RollCalls, cluster.Span{From: from, To: time.Now()}) })
		if s.say("the committee has %d seats", len(s.committee().Next)); !closed {
			break
		}
	}
	if cluster.Start(victims...); !s.settle() {
		return
	}
	s.awaitClose()
	for _, n := range leavers {
		s.switchOff(n)
	}
}
