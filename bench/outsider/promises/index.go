package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"outsider/api"
	"outsider/cluster"
)

// indexGenesis has every node keep statements. Three prune their logs, and two of those their indexes too.
func indexGenesis(rng *rand.Rand) cluster.Genesis {
	g := four(5 * time.Second)(rng)
	for i := range g.Settings {
		n := &g.Settings[i]
		if n.Statements, n.Prune = true, i < 3; i < 2 {
			n.IndexKiB = 32
		}
	}
	return g
}

// index has nodes lose or outlive their indexes of statements, as the log grows and is pruned. Each must then give whole statements and feeds unaided.
func (s *script) index() {
	total := s.bulk / 8
	b := s.newBulk(total)
	b.start(0, 1, 2, 3)
	restart := func(n *cluster.Node, disk string, change func()) {
		defer s.impair(n)()
		cluster.Kill(n)
		change()
		s.say("%v comes back with %s", n, disk)
		n.Disk = disk
		cluster.Start(n)
		s.settle()
	}
	empty := func(folders ...string) func(*cluster.Node) {
		return func(n *cluster.Node) { restart(n, fmt.Sprint("empty ", folders), func() { n.Wipe(folders...) }) }
	}
	faults := []func(*cluster.Node){
		func(*cluster.Node) { s.killAll() },
		empty("statements"), empty("data"), empty("data", "statements"),
		func(n *cluster.Node) {
			cluster.Kill(n)
			n.Wipe("statements")
			s.say("%v loses its index, and is killed again and again as it builds another", n)
			for range 4 {
				cluster.Start(n)
				s.nap(200, 1200)
				cluster.Kill(n)
			}
			cluster.Start(n)
		},
		func(n *cluster.Node) {
			restart(n, "its first index", func() { cluster.Copy(n.Home+".old/statements", n.Path("statements")) })
		},
		func(n *cluster.Node) {
			restart(n, "its first data, which its index is ahead of", func() { cluster.Copy(n.Home+".old/data", n.Path("data")) })
		},
	}
	share := total / (s.rounds*len(faults) + 3)
	b.release(2 * share)
	pruner := s.n.Nodes[0]
	if !cluster.Await(recovery, func() bool { return len(archivedRuns(pruner)) > 0 }) {
		cluster.Must(errors.New("no run of the index was archived"))
	}
	s.keepFirstHomes()
	var steps []func()
	step := func(n *cluster.Node, fault func(*cluster.Node)) {
		steps = append(steps, func() {
			b.release(share)
			s.nap(300, 1500)
			if fault(n); s.settle() {
				s.readIndex(n)
				s.awaitWhole() // before another disk is lost
			}
		})
	}
	for range s.rounds {
		for _, i := range s.rng.Perm(len(faults)) {
			step(s.anyOf(s.n.Nodes), faults[i])
		}
	}
	step(pruner, func(n *cluster.Node) {
		runs := archivedRuns(n)
		s.say("the archive of %v loses the %d runs of its index", n, len(runs))
		for _, run := range runs {
			cluster.Must(os.RemoveAll(run))
		}
	})
	s.steps(steps...)
	for _, n := range s.n.Running() {
		s.readIndex(n)
	}
}

func archivedRuns(n *cluster.Node) []string {
	runs, _ := filepath.Glob(n.Home + ".archive/statements-*")
	return runs
}

// readIndex has a node give some statements and feeds from their first page to their last, and pages from all over the large client's.
func (s *script) readIndex(n *cluster.Node) {
	end, from := s.auditor.Seen(), time.Now()
	read := func(method string, q api.Question, pages int) {
		for q.MinPosition = end; pages > 0 && q.From > 0 && q.From <= end && !s.givenUp; pages-- {
			var last *api.Call
			if !cluster.Await(recovery, func() bool { last = s.auditor.Ask(context.Background(), n.Number, method, q); return last.Believed() }) {
				s.note("no recovery", fmt.Sprintf("%v, %s %v: %v %s; %s", n, method, q, last.Answer.Problem, cmp.Or(last.Failure, last.Verdict), n.LastWords()))
				s.givenUp = true
				return
			}
			q.From = last.Answer.Next
			if proved, _ := last.Prove(); len(proved.Items) > 0 {
				q.From = proved.Items[len(proved.Items)-1].Key + 1
			}
		}
	}
	const all = 1 << 20
	read("get_statement", api.Question{Account: s.rng.Uint64N(accountsEach), From: 1, Limit: 8192, SharesProof: true}, all)
	read("get_statement", api.Question{Account: s.firstIdle() + s.rng.Uint64N(s.idleAccounts()), From: 1}, all)
	read("get_feed", api.Question{Client: 0, From: 1, Limit: 8192, ItemsOnly: true}, all)
	read("get_feed", api.Question{Client: 2 + s.rng.Uint32N(payers-2), From: 1, Limit: 8192, SharesProof: true}, all)
	for range 4 {
		read("get_statement", inAnyForm("get_statement", api.Question{Account: largeAccount, From: 1 + s.rng.Uint64N(end)}), 2)
		read("get_feed", inAnyForm("get_feed", api.Question{Client: large, From: 1 + s.rng.Uint64N(end)}), 2)
	}
	s.say("%v gave statements and feeds through %d in %v", n, end, time.Since(from).Round(time.Millisecond))
}

// shared picks a page of several entries that share a proof.
func (h *history) shared(method string) *event {
	return h.pick(func(e *event) bool { return e.Method == method && len(e.Answer.Entries) > 0 && len(e.entries) > 2 })
}

func spoilShared(method string) func(*history) {
	return func(h *history) {
		e := h.shared(method)
		e.Answer.Entries = slices.Clone(e.Answer.Entries)
		e.Answer.Entries[20] ^= 1 // in the first entry's time
		*e = *decodeCall(e.Call)
	}
}

var indexPlants = []plant{
	{"false proof", "one bit of a statement's entries that share a proof", spoilShared("get_statement")},
	{"false proof", "or of a feed's", spoilShared("get_feed")},
	{"wrong statement", "such a statement skips an entry", func(h *history) { e := h.shared("get_statement"); e.entries = slices.Delete(e.entries, 1, 2) }},
	{"wrong statement", "a statement since a time lacks the last entry before that", func(h *history) {
		e := h.pick(func(e *event) bool { return e.Question.Since > 0 && len(e.entries) > 1 })
		e.entries = e.entries[1:]
	}},
	{"wrong feed", "a feed with no receipts names another account", func(h *history) {
		e := h.pick(func(e *event) bool { return e.Question.ItemsOnly && len(e.items) > 0 })
		e.items = slices.Clone(e.items)
		e.items[0].Accounts = []uint64{treasuries}
	}},
}
