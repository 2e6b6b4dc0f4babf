package promises

import (
	"fmt"
	"math/rand/v2"
	"time"

	"outsider/cluster"
)

func standbyGenesis(rng *rand.Rand) cluster.Genesis {
	g := four(10 * time.Second)(rng)
	g.Spare = 4
	return g
}

// standbys moves every seat to a second site under load: from a first site that runs, is dead, is paused, and is cut off.
// Each first site then comes back with all its keys, and is erased. The replay finds any accusation.
func (s *script) standbys() {
	losses := []func(*cluster.Node) (comeBack func()){
		func(*cluster.Node) func() { return func() {} },
		func(n *cluster.Node) func() {
			cluster.Kill(cluster.WithCosigners(n)...)
			return func() { cluster.Start(cluster.WithCosigners(n)...) }
		},
		func(n *cluster.Node) func() {
			cluster.Pause(cluster.WithCosigners(n)...)
			return func() { cluster.Resume(cluster.WithCosigners(n)...) }
		},
		func(n *cluster.Node) func() { return s.isolate(s.anyCut(), n) },
	}
	s.steadyLoad()
	s.r.Clones = map[int]int{}
	for member, loss := range s.rng.Perm(len(losses)) {
		first, second := s.n.Nodes[member], s.n.Nodes[4+member]
		s.r.Clones[member] = second.Number
		s.say("member %d moves, from a site that is %s", member, []string{"running", "dead", "paused", "cut off"}[loss])
		if err := s.moveSeat(first, second, losses[loss]); err != nil {
			s.note("not promoted", fmt.Sprintf("member %d: %v; %s", member, err, second.LastWords()))
			return
		}
		s.nap(2000, 4000)
		first.Erase()
		s.n.WriteProfile(s.n.Running()...)

		// With another one down, the log grows only by the standby's votes.
		other := s.n.Running()[0]
		cluster.Kill(other)
		s.mustGrow()
		s.steps(func() { cluster.Start(other) })
	}
	s.keepsStakes()
}

// moveSeat cuts the promotion short once, and may restart the standby, before it lets the command finish.
func (s *script) moveSeat(first, second *cluster.Node, lose func(*cluster.Node) (comeBack func())) error {
	if err := second.StandBy(first, recovery, func() { s.nameCosigner(first.Number, second) }); err != nil {
		return err
	}
	defer s.impair(first)()
	defer lose(first)()
	second.Promote(s.draw(20, 400))
	if s.rng.IntN(2) == 0 {
		s.outage(0, second)
		cluster.Await(recovery, func() bool { return second.Status().Ready })
	}
	return second.Promote(recovery)
}
