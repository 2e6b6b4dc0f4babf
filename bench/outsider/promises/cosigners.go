package promises

import (
	"fmt"
	"os"
	"slices"
	"time"

	"outsider/cluster"
)

// steadyLoad has the large client add a thousand requests a second, for two minutes at the default -bulk.
func (s *script) steadyLoad() {
	const step = 100
	count := s.bulk / 4
	b := s.newBulk(count)
	b.start(0, 1)
	s.work.Go(func() {
		for sent := step; sent <= count && s.acting.Err() == nil; sent += step {
			b.release(step)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// closeOnce has an epoch close, and waits until every running node is in the next.
func (s *script) closeOnce() {
	epoch := s.committee().Epoch()
	s.closeEarly()
	if !cluster.Await(recovery, func() bool {
		last := s.committee().Epoch()
		return last > epoch && !slices.ContainsFunc(s.n.Running(), func(n *cluster.Node) bool { return n.Status().Epoch <= last })
	}) {
		s.note("no handover", fmt.Sprintf("not all nodes saw epoch %d close", epoch+1))
	}
}

// rekey has the governor close epochs until a validator that lost its key votes again, as the runbook says when the node's own request is rationed.
func (s *script) rekey(n *cluster.Node) {
	for end := time.Now().Add(recovery); time.Now().Before(end) && !n.Crashed(); {
		if cluster.Await(2*time.Second, func() bool { status := n.Status(); return status.Ready && status.Votes() }) {
			return
		}
		s.closeOnce()
	}
}

// keepsStakes requires the committee after one more close to be that of genesis. The replay finds any accusation.
func (s *script) keepsStakes() {
	s.closeOnce()
	var stakes []uint64
	for _, seat := range s.committee().Next {
		stakes = append(stakes, seat.Stake)
	}
	if !slices.Equal(stakes, s.r.Genesis.Stakes) {
		s.note("stake lost", fmt.Sprintf("the stakes are %v, and were %v", stakes, s.r.Genesis.Stakes))
	}
}

// snapshot copies the folders of nodes or cosigners at one instant.
func snapshot(suffix string, machines ...*cluster.Node) {
	cluster.Pause(machines...)
	for _, m := range machines {
		cluster.Copy(m.Home, m.Home+suffix)
	}
	cluster.Resume(machines...)
}

// swap kills the machines, and puts a folder of each one's snapshot in place, or all of it for "". What was there is kept beside the home, as ".spent".
// It only renames, so it adds no time to an outage.
func swap(suffix, folder string, machines ...*cluster.Node) {
	for _, m := range machines {
		cluster.Must(os.RemoveAll(m.Home + ".spent"))
	}
	cluster.Kill(machines...)
	for _, m := range machines {
		cluster.Must(os.Rename(m.Path(folder), m.Home+".spent"))
		cluster.Must(os.Rename(m.Home+suffix+"/"+folder, m.Path(folder)))
		m.Disk = fmt.Sprintf("the snapshot %s/%s", suffix, folder)
	}
}

// restore does that, and starts them again.
func restore(suffix, folder string, machines ...*cluster.Node) {
	swap(suffix, folder, machines...)
	cluster.Start(machines...)
}

// some draws so many founders.
func (s *script) some(count int) []*cluster.Node {
	nodes := slices.Clone(s.founders())
	s.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

func themselves(nodes ...*cluster.Node) []*cluster.Node { return nodes }

// restoredNodes restores homes, keys included, while the cosigners run on. Two whole homes leave a copy of every certified block, and three would not.
// So of three or four only keys/ goes back.
func (s *script) restoredNodes() {
	s.restores(themselves, func(count int) string { return []string{"", "keys"}[count/3] })
}

// restoredCosigners restores cosigners' folders, while the nodes run on.
func (s *script) restoredCosigners() { s.restores(cluster.Cosigners, func(int) string { return "" }) }

// restores takes one machine of each of one to four validators back to a snapshot, in three ways.
func (s *script) restores(side func(...*cluster.Node) []*cluster.Node, folderOf func(count int) string) {
	// Within an epoch they keep their keys, and must vote again unaided.
	within := func(count int) {
		nodes := s.some(count)
		snapshot(".old", side(nodes...)...)
		s.nap(0, []int{50, 2500}[s.rng.IntN(2)])
		s.say("%v go back within the epoch", side(nodes...))
		restore(".old", folderOf(count), side(nodes...)...)
	}
	// One that goes back across a close, or into its roll call, may lack its key until another.
	across := func() {
		n := s.some(1)[0]
		snapshot(".old", side(n)...)
		if s.rng.IntN(2) == 0 {
			s.closeOnce()
			s.nap(0, 1000)
		} else {
			s.closeEarly()
			s.nap(0, 30)
		}
		defer s.impair(n)()
		s.say("%v goes back across a close", side(n))
		restore(".old", "", side(n)...)
		time.Sleep(time.Second)
		s.rekey(n)
	}
	// A third or more that go back across a close leave no quorum. They are then given their newest folders again, and the log must go on.
	halting := func(count int) {
		nodes := s.some(count)
		machines, folder := side(nodes...), folderOf(count)
		snapshot(".old", machines...)
		s.closeOnce()
		s.nap(0, 1000)
		mended := s.impair(nodes...)
		s.say("%v go back across a close, and later forward again", machines)
		swap(".old", folder, machines...)
		for _, m := range machines {
			cluster.Copy(m.Home+".spent", m.Home+".old/"+folder)
		}
		cluster.Start(machines...)
		s.nap(2000, 4000)
		restore(".old", folder, machines...)
		mended()
	}
	s.steadyLoad()
	var steps []func()
	for range s.rounds {
		for count := 1; count <= 4; count++ {
			for range 4 {
				steps = append(steps, func() { within(count) })
			}
			if steps = append(steps, across); count > 1 {
				steps = append(steps, func() { halting(count) })
			}
		}
	}
	s.rng.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		if s.steps(func() { step(); s.mustGrow() }); s.givenUp {
			return
		}
		s.awaitWhole()
	}
	s.keepsStakes()
}

func (s *script) mustGrow() {
	if !s.grows() {
		s.note("no recovery", "the log has not grown for a minute")
	}
}

// cosignerFaults kills and pauses any number of cosigners, mostly at a roll call, and replaces each one's disk by the runbook.
// A node whose cosigner is down must go on serving, and must vote again with no restart.
func (s *script) cosignerFaults() {
	s.steadyLoad()
	var steps []func()
	for range s.rounds {
		for i, n := range s.founders() {
			for _, fault := range []func(time.Duration, ...*cluster.Node){s.outage, s.pause} {
				steps = append(steps, func() {
					cosigners := cluster.Cosigners(s.some(i + 1)...)
					s.atRollCall()
					fault(s.draw(0, 4000), cosigners...)
				})
			}
			steps = append(steps, func() {
				s.atRollCall()
				defer s.impair(n)()
				s.say("%v loses its disk, and is replaced", n.Cosigner)
				n.ReplaceCosigner()
				s.nameCosigner(n.Number, n)
				cluster.Start(n)
				s.settle()
			})
		}
	}
	s.rng.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	s.steps(append(steps, func() {
		n := s.some(1)[0]
		cluster.Kill(n.Cosigner)
		s.closeOnce()
		s.readAll(n)
		cluster.Start(n.Cosigner)
	}, s.keepsStakes)...)
}

// chaosCopies has storms in which any node or cosigner is killed or paused and any link fails, while one machine of one validator keeps going back to snapshots of any age.
func (s *script) chaosCopies() {
	s.steadyLoad()
	machines := cluster.WithCosigners(s.founders()...)
	for range 10 * s.rounds {
		victim := s.some(1)[0]
		copied, pace := s.anyOf(cluster.WithCosigners(victim)), []int{60, 250}[s.rng.IntN(2)]
		s.say("a storm, at a pace of %d ms, in which %v keeps going back", pace, copied)
		calm, rekeyed := s.impair(s.founders()...), s.impair(victim)
		mend := map[*cluster.Node]func(...*cluster.Node){}
		snapshot(".old", copied)
		for end := time.Now().Add(s.draw(4000, 9000)); time.Now().Before(end); s.nap(0, pace) {
			switch m, draw := s.anyOf(machines), s.rng.IntN(20); {
			case mend[m] != nil:
				mend[m](m)
				delete(mend, m)
			case draw < 2 && mend[copied] == nil:
				snapshot(".old", copied)
			case draw < 6 && mend[copied] == nil:
				cluster.Kill(copied)
				cluster.Copy(copied.Home+".old", copied.Home)
				copied.Disk = "a snapshot"
				cluster.Start(copied)
			case draw < 6:
			case draw < 8:
				cluster.Kill(m)
				mend[m] = cluster.Start
			case draw < 9:
				cluster.Pause(m)
				mend[m] = cluster.Resume
			case draw < 12:
				s.n.Links.Set(s.some(1), s.some(1), s.anyCut())
			default:
				s.mendLinks()
			}
		}
		s.mendLinks()
		for m, undo := range mend {
			undo(m)
		}
		calm()
		ok := s.settle()
		if rekeyed(); !ok {
			return
		}
		s.closeOnce()
		s.awaitWhole()
	}
	s.keepsStakes()
}

// clone starts node 4 from a copy of the home of node 0, which it leaves paused.
func (s *script) clone() (original, clone *cluster.Node) {
	original, clone = s.n.Nodes[0], s.n.Nodes[4]
	s.r.Clones = map[int]int{0: 4}
	cluster.Pause(original)
	clone.Clone(original)
	cluster.Start(clone)
	return original, clone
}

// twoCopies runs member 0 twice against its one cosigner, through closes. It keeps changing whom each copy can reach, and makes the cosigner change hands.
// Unlike twins, the member is honest: it may not be accused, and must vote again once only one copy is left.
func (s *script) twoCopies() {
	s.steadyLoad()
	for range 4 * s.rounds {
		s.steps(func() {
			defer s.impair(s.n.Nodes[0])()
			original, clone := s.clone()
			cluster.Resume(original)
			both := []*cluster.Node{original, clone}
			for range 10 {
				for _, n := range s.n.Nodes[1:4] {
					reached := s.rng.IntN(3)
					for i, twin := range both {
						s.n.Links.Between([]*cluster.Node{n}, []*cluster.Node{twin}, cluster.Link{Broken: reached == i})
					}
				}
				fault := []func(time.Duration, ...*cluster.Node){s.pause, s.outage}[s.rng.IntN(2)]
				fault(s.draw(0, 1500), s.anyOf(cluster.WithCosigners(both...)))
				s.nap(100, 1000)
			}
			s.mendLinks()
			cluster.Kill(clone)
			s.settle()
		})
	}
	s.keepsStakes()
}

// pausedOriginal pauses a validator of a bare quorum, starts a copy of it, and resumes the original, whose memory is then as old as a snapshot's.
// The member is never excused: while either copy runs, the quorum is up.
func (s *script) pausedOriginal() {
	s.steadyLoad()
	down := s.n.Nodes[3]
	cluster.Kill(down)
	for range 8 * s.rounds {
		s.steps(func() {
			original, clone := s.clone()
			s.say("node 0 is paused, and its copy runs")
			s.mustGrow()
			s.nap(0, 2000)
			cluster.Resume(original)
			s.nap(500, 3000)
			if s.mustGrow(); s.rng.IntN(2) == 0 {
				s.pause(s.draw(1000, 3000), clone) // and so the cosigner goes back to the original
				s.nap(500, 2000)
			}
			cluster.Kill(clone)
			s.mustGrow()
		}, s.closeOnce)
	}
	cluster.Start(down)
	s.steps(s.keepsStakes)
}

// bareRestores leaves one of four dead, and has another's node or cosigner killed, or restored with its keys, and started at once.
func (s *script) bareRestores() {
	s.steadyLoad()
	down := s.n.Nodes[3]
	cluster.Kill(down)
	s.closeOnce()
	for range s.rounds {
		for _, m := range cluster.WithCosigners(s.n.Nodes[:3]...) {
			for _, restored := range []bool{false, true, true} {
				s.steps(func() {
					if restored {
						snapshot(".old", m)
					}
					s.nap(1000, 2500)
					s.say("%v is killed; restored: %v", m, restored)
					from := time.Now()
					if restored {
						restore(".old", "", m)
					} else {
						s.outage(0, m)
					}
					time.Sleep(restartBound)
					s.keep(func() { s.r.Returns = append(s.r.Returns, cluster.Span{From: from, To: time.Now()}) })
				})
			}
			s.closeOnce()
		}
	}
	cluster.Start(down)
	s.steps(s.keepsStakes)
}

// nameCosigner has a member name the cosigner of one of its nodes, if the protocol version knows those.
func (s *script) nameCosigner(member int, n *cluster.Node) {
	if s.committee().NextVersion >= 4 {
		s.do(s.n.Operators[member], n.Naming())
	}
}
