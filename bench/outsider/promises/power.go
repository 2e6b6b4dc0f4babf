package promises

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"outsider/cluster"
	"outsider/power"
)

func powerGenesis(rng *rand.Rand) cluster.Genesis {
	g := chaosGenesis(100, 100, 100, 100)(rng)
	g.Accounts[len(g.Accounts)-1].Count = 20_000
	g.Settings[0].Prune, g.Settings[1].Prune = true, false
	return g
}

// grows says whether the log that clients know still does. If not, the checks will say why, and more faults would only take time.
func (s *script) grows() bool {
	end := s.followed.Load()
	return cluster.Await(recovery, func() bool { return s.followed.Load() > end })
}

// powerLoss cuts the power of all nodes and cosigners at once, again and again, under the large client's load. Often a bare quorum comes back first, and
// must go on without the one that may have known most. Some cuts come during a start, a state sync, or just after a plain kill.
func (s *script) powerLoss() {
	const cuts = 16
	nodes, b, share := s.n.Nodes, s.newBulk(s.bulk/8), s.bulk/8/cuts/s.rounds
	machines := cluster.WithCosigners(nodes...)
	var disks []*cluster.Disk
	on := func() {
		disks = nil
		for _, n := range machines {
			if disks = append(disks, cluster.PowerOn(n.Home)); n.Settings.Prune {
				disks = append(disks, cluster.PowerOn(n.Home+".archive"))
			}
		}
	}
	allLost := 0
	cut := func() {
		loss, mended := []power.Loss{power.All, power.Torn}[s.rng.IntN(2)], s.impair(nodes...)
		syncs, lost := cluster.PowerOff(disks, loss, func() { s.nap(0, 30); cluster.Kill(machines...) })
		s.say("all lose their power, after %d syncs; %d sectors and names are lost (%s)", syncs, lost, loss)
		for _, n := range machines {
			n.Disk = "what a power loss left"
		}
		allLost += lost
		mended()
		on()
	}
	cluster.Kill(machines...)
	on()
	cluster.Start(machines...)
	b.start(0, 1)
	s.hurried = true
	for i := 0; i < cuts*s.rounds && s.settle() && s.grows(); i++ {
		n, wiped := s.anyOf(nodes), i%8 == 7
		b.release(share)
		if s.nap(100, 1000); wiped {
			s.waitUntil("spare", n)
		}
		mended := s.impair(n)
		switch s.atRollCall(); {
		case wiped:
			cluster.Kill(n)
			n.Wipe("data")
			n.Disk = "empty data"
			s.say("node %d starts with empty data", n.Number)
			cluster.Start(n)
			s.nap(200, 2500)
		case i%4 == 1: // it reads what it wrote and never synced
			s.outage(0, machines...)
			s.nap(200, 1500)
		}
		for cut(); s.rng.IntN(3) == 0; cut() {
			cluster.Start(machines...)
			s.nap(20, 900)
		}
		if wiped || s.rng.IntN(2) == 0 {
			cluster.Start(machines...)
			s.settle()
			mended()
			s.waitUntil("whole", n)
			continue
		}
		s.say("all but node %d come back", n.Number)
		cluster.Start(slices.DeleteFunc(slices.Clone(machines), func(o *cluster.Node) bool { return o.Number == n.Number })...)
		s.settle()
		s.awaitClose()
		cluster.Start(n.Cosigner, n)
		mended()
	}
	time.Sleep(time.Second)
	cluster.PowerOff(disks, power.All, func() { cluster.Kill(machines...) })
	for _, n := range nodes {
		if _, err := s.n.Try("verify", "--home", n.Home); err != nil {
			s.note("damaged by a power loss", err)
		}
	}
	cluster.Start(machines...)
	if s.settle(); allLost == 0 {
		cluster.Must(errors.New("no power loss lost anything"))
	}
}
