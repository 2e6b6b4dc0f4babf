package promises

import (
	"slices"
	"time"

	"outsider/cluster"
	"outsider/proof"
)

const (
	graceBound  = 3 * time.Second // for a leader to go once its term is over, and for a status to show that
	censorBound = 5 * time.Second // for a transfer, while too few liars lead in a row to hold it for longer
	// Each liar that leads in a row can hold block time back by about four seconds.
	backdateBound = 5 * time.Second
)

// term is a span in which nothing failed, and the full term was Length.
type term struct {
	cluster.Span
	Length time.Duration
}

// leaders has whoever leads fail in every way, under the large client's load. Before and after, a leader must stay for its term.
func (s *script) leaders() {
	b := s.newBulk(s.bulk / 4)
	b.start(0, 1, 2, 3)
	s.work.Go(func() {
		for i := 0; i < 400 && s.acting.Err() == nil; i++ {
			b.release(s.bulk / 4 / 400)
			time.Sleep(250 * time.Millisecond)
		}
	})
	const long, short = gateBound + 3*time.Second, 3 * time.Second
	cut := func(link cluster.Link, length time.Duration) func(*cluster.Node) {
		return func(n *cluster.Node) {
			defer s.isolate(link, n)()
			time.Sleep(length)
		}
	}
	oneWay := func(set func(one []*cluster.Node)) func(*cluster.Node) {
		return func(n *cluster.Node) {
			defer s.impair(n)()
			set([]*cluster.Node{n})
			time.Sleep(short)
			s.mendLinks()
		}
	}
	stalled := cluster.Link{Stalled: true}
	faults := []struct {
		what   string
		befall func(*cluster.Node)
	}{
		{"is killed", func(n *cluster.Node) { s.outage(short, n) }},
		{"is restarted at once", func(n *cluster.Node) { s.outage(0, n) }},
		{"is paused for longer than its read gate stays open", func(n *cluster.Node) { s.pause(long, n) }},
		{"is cut off for as long", cut(stalled, long)},
		{"has its connections reset", cut(cluster.Link{Broken: true}, short)},
		{"is mute", oneWay(func(one []*cluster.Node) { s.n.Links.Set(one, s.n.Nodes, stalled) })},
		{"is deaf", oneWay(func(one []*cluster.Node) { s.n.Links.Set(s.n.Nodes, one, stalled) })},
		{"has its cosigner killed", func(n *cluster.Node) { s.outage(short, n.Cosigner) }},
		{"has its cosigner paused", func(n *cluster.Node) { s.pause(short, n.Cosigner) }},
	}
	steps := []func(){func() { s.calm(time.Minute) }}
	for range s.rounds {
		for _, i := range s.rng.Perm(len(faults)) {
			steps = append(steps, func() {
				n, from := s.leader(), time.Now()
				s.say("the leader, %v, %s", n, faults[i].what)
				faults[i].befall(n)
				s.keep(func() { s.r.Ousters = append(s.r.Ousters, cluster.Span{From: from, To: time.Now()}) })
			})
		}
	}
	s.steps(append(steps, s.awaitClose, func() {
		s.move(proof.Motion{Kind: proof.SetTerm, Seconds: 4})
		s.calm(4 * time.Second)
	})...)
}

func (s *script) calm(length time.Duration) {
	from := time.Now()
	s.say("nothing fails, and a term is %v", length)
	time.Sleep(10 * time.Second)
	s.keep(func() { s.r.Terms = append(s.r.Terms, term{cluster.Span{From: from, To: time.Now()}, length}) })
}

// leaders checks that a good leader stays for its term and no longer, that one which fails goes soon, and that one which lies holds nothing up for long.
func (c *checker) leaders() {
	var views frontier
	for _, e := range c.events {
		if e.Method == "get_status" && e.Answered() {
			views.raise(e.Ended, e.Answer.Epoch<<32|e.Answer.View)
		}
	}
	for _, t := range c.Terms {
		var longest, awake time.Duration
		c.gaps(views, func(from, to time.Time) {
			if from, to = latest(from, t.From), earliest(to, t.To); from.Before(to) {
				longest, awake = max(longest, to.Sub(from)), max(awake, outside(c.Lags, from, to))
			}
		})
		if longest < min(t.Length, t.To.Sub(t.From))/2 {
			c.fail("leader did not stay", "with a term of %v, no view lasted over %v from %s", t.Length, longest, clock(t.From))
		}
		if awake > t.Length+graceBound {
			c.fail("leader overstayed", "with a term of %v, a view lasted %v after %s", t.Length, awake, clock(t.From))
		}
		c.figure("in %v with a term of %v, the longest view took %d ms", t.To.Sub(t.From).Round(time.Second), t.Length, longest.Milliseconds())
	}
	c.briefStops(c.Ousters, "slow change of leader", "failures of the leader")
	if c.LiarsLead {
		c.underLiars()
	}
}

func latest(times ...time.Time) time.Time   { return slices.MaxFunc(times, time.Time.Compare) }
func earliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

// underLiars holds the lab's transfers to the limits of SECURITY.md. The liars must have led, or the run would show nothing.
func (c *checker) underLiars() {
	var wait, behind time.Duration
	for _, t := range c.Lab.Transfers {
		if t.Position == 0 || t.Position > uint64(len(c.log)) {
			continue // which other rules report
		}
		took, early := outside(c.Lags, t.Sent, t.Ended), t.Sent.Sub(microTime(c.log[t.Position-1].Time))
		if wait = max(wait, took); took > censorBound {
			c.fail("censored", "%v for %+v", took, t)
		}
		if behind = max(behind, early); early > backdateBound*time.Duration(len(c.Twins)) {
			c.fail("time held back", "its entry is dated %v before %+v was due", early, t)
		}
	}
	led := map[uint64]bool{}
	for _, e := range c.events {
		if a := &e.Answer; e.Method == "get_status" && e.Answered() && e.Sent.After(c.Load.From) && e.Ended.Before(c.Load.To) && slices.Contains(c.Twins, a.Leader) {
			led[a.Epoch<<32|a.View] = true
		}
	}
	if len(led) == 0 {
		c.fail("lab: its own verdict", "no liar was seen to lead")
	}
	c.figure("liars led %d views. A transfer waited %d ms at most, and block time was %d ms behind at most", len(led), wait.Milliseconds(), behind.Milliseconds())
}

// setViews has each status name another view.
func (h *history) setViews(view func(*event) uint64) {
	for i, e := range h.events {
		if e.Method == "get_status" {
			changed, call := *e, *e.Call
			call.Answer.Epoch, call.Answer.View = 1, view(e)
			changed.Call, h.events[i] = &call, &changed
		}
	}
}

var leaderPlants = []plant{
	{"leader did not stay", "the leader changes every second", func(h *history) {
		h.setViews(func(e *event) uint64 { return uint64(e.Ended.Unix()) })
	}},
	{"leader overstayed", "or never", func(h *history) { h.Lags = nil; h.setViews(func(*event) uint64 { return 1 }) }},
	{"slow change of leader", "no receipt comes for three seconds after a leader fails", func(h *history) {
		from := h.Ousters[0].From
		h.Lags, h.events = nil, slices.DeleteFunc(h.events, func(e *event) bool { return e.Ended.After(from) && e.Ended.Sub(from) < 3*time.Second })
	}},
}

var liarPlants = []plant{
	{"censored", "a transfer waits for six seconds", func(h *history) {
		t := lastOf(&h.Lab.Transfers)
		h.Lags, t.Sent = nil, t.Ended.Add(-6*time.Second)
	}},
	{"time held back", "block time stands still for a term", func(h *history) {
		h.log[lastOf(&h.Lab.Transfers).Position-1].Time -= 60 * microseconds
	}},
}
