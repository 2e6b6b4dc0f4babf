package promises

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"outsider/cluster"
	"outsider/power"
)

const pageBytes = 4096

func rotGenesis(*rand.Rand) cluster.Genesis {
	return newGenesis(3*time.Second, 20_000, 100, 100, 100, 100)
}

// rot flips a bit in each of the chosen 4 KiB pages of a stopped node's files, and counts those.
func (s *script) rot(n *cluster.Node, pattern string, chosen func(page, pages int) bool) (rotten int) {
	paths, err := filepath.Glob(n.Path(pattern))
	cluster.Must(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		cluster.Must(err)
		for page := range len(content) / pageBytes {
			if chosen(page, len(content)/pageBytes) {
				content[page*pageBytes+s.rng.IntN(pageBytes)] ^= 1 << s.rng.IntN(8)
				rotten++
			}
		}
		cluster.Must(os.WriteFile(path, content, 0o600))
	}
	return rotten
}

// rotEveryDisk spares each page of the state at one node, and harms another stretch of each node's log.
func (s *script) rotEveryDisk() {
	nodes := s.n.Nodes
	defer s.impair(nodes...)()
	cluster.Kill(nodes...)
	for _, n := range nodes {
		state := s.rot(n, "data/*.pages", func(page, _ int) bool { return page%len(nodes) != n.Number && s.rng.IntN(2) == 0 })
		log := s.rot(n, "data/log-*", func(page, pages int) bool { return page == pages*(1+n.Number)/(2+len(nodes)) && pages > 32 })
		s.say("node %d has %d rotten pages in its state, and %d in its log", n.Number, state, log)
		n.Disk = "rot, like every other node"
	}
	cluster.Start(nodes...)
	s.awaitWhole()
}

// failEveryRead has every node start while no read of its state works, as on storage that they share. The fault then passes.
func (s *script) failEveryRead() {
	nodes := s.n.Nodes
	defer s.impair(nodes...)()
	cluster.Kill(nodes...)
	var disks []*cluster.Disk
	for _, n := range nodes {
		disks, n.Disk = append(disks, cluster.PowerOn(n.Home)), "a state that it cannot read"
	}
	cluster.FailReads(disks, ".pages", ".hashes")
	cluster.Start(nodes...)
	s.nap(3000, 8000)
	failed := cluster.FailReads(disks)
	if s.say("%d reads have failed at all the nodes together, and now work again", failed); failed == 0 {
		cluster.Must(errors.New("no read failed"))
	}
	s.awaitWhole()
	cluster.PowerOff(disks, power.Nothing, func() { cluster.Kill(nodes...) })
	cluster.Start(nodes...)
}

// rotEverywhere harms the disks of all nodes at once, but leaves a sound copy of everything. They must heal with nobody's help.
func (s *script) rotEverywhere() {
	mended := func() {
		for _, n := range s.n.Nodes {
			s.waitUntil("whole", n)
		}
		s.readAll(s.n.Nodes...)
	}
	for range 2 * s.rounds {
		s.steps(func() { s.nap(2000, 5000) }, s.rotEveryDisk, mended, s.failEveryRead, mended)
	}
}
