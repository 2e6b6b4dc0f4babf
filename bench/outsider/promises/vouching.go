package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"outsider/cluster"
)

// vouchingGenesis has three large banks, and then four small ones that have a tenth of the stake between them.
func vouchingGenesis(*rand.Rand) cluster.Genesis {
	g := newGenesis(5*time.Second, 1000, 300, 300, 300, 25, 25, 25, 25)
	for i := range g.Settings {
		g.Settings[i].Statements = true
	}
	return g
}

// vouching gives the SDKs only the small banks' endpoints, and takes three of those four away for several closes: killed, and then paused.
// The SDKs must go on, also when they are started again. A client that can ask no quorum must not take the last endpoint's word.
func (s *script) vouching() {
	small := s.n.Nodes[3:]
	for _, n := range s.n.Nodes {
		s.listEndpoint(n)
	}
	s.n.WriteProfile(small...)
	fixed := s.newProfile("fixed", "follow_committee = false\n")
	read := func(profile string) error {
		_, err := s.n.Try("balance", userAccount, "--profile", profile, "--timeout", "6s")
		return err
	}
	cluster.Must(read(fixed))
	u := s.newUsers("users", small)
	u.follows = true
	u.writeProfile(strings.Split(u.any().endpoints(), ",")...)
	var using sync.WaitGroup
	u.keepBusy(&using)
	using.Go(u.rival)
	s.work.Go(func() {
		defer context.AfterFunc(s.waiting, u.killAll)()
		using.Wait()
		u.killAll()
	})
	const half = 12 * time.Second
	s.steps(func() { time.Sleep(5 * time.Second) })
	for round := range 2 * s.rounds {
		// The checker's own clients try the nodes in order, and give each eight seconds. So one in the middle stays.
		stays := 1 + s.rng.IntN(2)
		gone := slices.Delete(slices.Clone(small), stays, stays+1)
		s.steps(func() {
			var down sync.WaitGroup
			down.Go(func() { []func(time.Duration, ...*cluster.Node){s.outage, s.pause}[round%2](2*half, gone...) })
			from := time.Now()
			time.Sleep(time.Second)
			for what, profile := range map[string]string{"may not follow the committee": fixed, "is new": s.newProfile(fmt.Sprint("new", round), "")} {
				down.Go(func() {
					if read(profile) == nil {
						s.note("believed alone", "a client that "+what+" took the word of one endpoint of four")
					}
				})
			}
			time.Sleep(time.Until(from.Add(half)))
			s.say("the programs are killed")
			for _, p := range u.programs {
				p.kill()
			}
			down.Wait()
			s.keep(func() {
				s.r.Outages = append(s.r.Outages, cluster.Span{From: from, To: from.Add(half)}, cluster.Span{From: from.Add(half), To: from.Add(2 * half)})
			})
		})
	}
	s.n.WriteProfile(s.n.Nodes...)
}

// throughOutages checks that every program paid and read while most of its endpoints were down.
func (c *checker) throughOutages() {
	for _, outage := range c.Outages {
		for _, program := range c.Programs {
			var paid, read, failed int
			var slowest time.Duration
			for _, r := range c.Reports {
				switch {
				case r.Program != program || r.Sent.Before(outage.From) || r.Ended.After(outage.To) || r.Error == killed:
					continue
				case r.Error != "":
					failed++
					continue
				case r.Method == "pay":
					paid++
				default:
					read++
				}
				slowest = max(slowest, r.Ended.Sub(r.Sent))
			}
			if paid == 0 || read == 0 {
				c.fail("SDK: stopped by a minority", "%s made %d payments and %d reads from %s", program, paid, read, clock(outage.From))
			}
			c.figure("  with most endpoints down from %s, %s made %d payments and %d reads, in %d ms at most, and %d calls failed",
				clock(outage.From), program, paid, read, slowest.Milliseconds(), failed)
		}
	}
}

var vouchingPlants = []plant{
	{"SDK: stopped by a minority", "a program gets no receipt until its endpoints are back", func(h *history) {
		h.Reports = slices.DeleteFunc(slices.Clone(h.Reports), func(r *report) bool {
			return r.Program == h.Programs[0] && r.Method == "pay" && within(h.Outages, r.Sent, r.Sent)
		})
	}},
}
