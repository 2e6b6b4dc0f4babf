package promises

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"outsider/api"
	"outsider/cluster"
	"outsider/lab"
	"outsider/proof"
)

// runInLab has the lab found the network and inject the faults. The payers and the probes run beside the lab's own clients.
func runInLab(o options, r *record, plan scenario) *cluster.Network {
	schedule := plan.inLab(r.Seed, o.rate)
	run := lab.Start(cmp.Or(o.lab, o.Binary+"-lab"), o.Options, schedule)
	s := newScript(o, r, plan)
	s.n, r.Genesis, r.Keys, r.Twins = run.Network, run.Genesis, run.Keys, schedule.Liars
	r.LiarsLead = schedule.LiarsLead
	r.Load = cluster.Span{From: run.At(0), To: run.At(lab.LoadMs)}
	// Only the lab knows when each process runs. So all count as running throughout, and no time in a round of faults counts against a limit.
	for _, round := range schedule.Rounds {
		r.Lags = append(r.Lags, cluster.Span{From: run.At(round[0]), To: run.At(round[1])})
	}
	r.Nodes = alwaysAwake(s.n.Nodes)
	stopActing, giveUp, stopFollowing := s.connect()
	s.say("%s, seed %d, in %s: %d founders, of which %v tell %v; %v", r.Script, r.Seed, s.n.Dir, len(r.Genesis.Stakes), schedule.Liars, schedule.Lies, schedule.Flags)
	var watchers sync.WaitGroup
	watchers.Go(s.follow)
	for _, n := range s.n.Nodes {
		if n.Endpoint.URL != "" {
			watchers.Go(func() { s.question(n) })
			s.startProbes(n)
		}
	}
	s.work.Go(func() {
		s.openBanks()
		s.startPayers()
		s.administer(steady)
	})
	time.AfterFunc(time.Until(r.Load.To), stopActing)
	seen, complaints := run.Finish(func(end uint64) {
		giveUp()
		s.work.Wait()
		cluster.Await(recovery, func() bool { return s.followed.Load() >= end })
		stopFollowing()
	})
	watchers.Wait()
	if r.Lab = seen; complaints != "" {
		s.note("lab: its own verdict", complaints)
	}
	return s.n
}

// alwaysAwake also adds nodes, since the members that have none take some of the numbers before a newcomer's.
func alwaysAwake(validators []*cluster.Node) []*cluster.Node {
	const mostMembers = 20
	nodes, always := make([]*cluster.Node, mostMembers), []cluster.Span{{To: time.Now().Add(time.Hour)}}
	copy(nodes, validators)
	for i := range nodes {
		nodes[i] = cmp.Or(nodes[i], &cluster.Node{Number: i})
		nodes[i].Awake, nodes[i].Cosigner = always, &cluster.Node{Awake: always}
	}
	return nodes
}

// openBanks gives the payers what the checker's own genesis would: four members, two currencies, and accounts with money in them.
func (s *script) openBanks() {
	n, gbp := s.n, proof.Code("GBP")
	each := func(count int, do func(int)) {
		var all sync.WaitGroup
		for i := range count {
			all.Go(func() { do(i) })
		}
		all.Wait()
	}
	for _, governor := range n.Governors {
		s.keep(func() { s.sequences[governor.Sender] = commandSequence })
	}
	n.Operators, n.Clients, s.swaps = make([]proof.Signer, 4), make([]proof.Signer, treasurers+1), map[uint64]uint64{}
	each(len(n.Operators), func(i int) {
		o := proof.NewSigner(n.ID, proof.Operator, 0)
		o.Sender.Number = uint32(s.move(proof.Motion{Kind: proof.Admit, Name: fmt.Sprint("Outsider ", i), Address: "outsider.invalid:1",
			OperatorKey: o.Public(), OperatorProof: o.Prove(proof.ForSigning), NodeKey: o.Public(), NodeProof: o.Prove(proof.ForApplicant(o.Public()))}).Number)
		n.Operators[i] = o
	})
	each(payers, func(i int) { n.Clients[i] = s.register(i % len(n.Operators)) })
	each(2, func(i int) {
		s.move(proof.Motion{Kind: proof.SetCurrency, Currency: []proof.Currency{gbp, usd}[i], Member: n.Clients[issuer].Sender.Number})
	})
	each(payers*accountsEach, func(i int) {
		currency := []proof.Currency{gbp, gbp, gbp, usd}[i%accountsEach]
		account := s.do(n.Clients[i/accountsEach], proof.Body{Op: proof.OpOpenAccount, Currency: currency}).Number
		s.keep(func() { s.swaps[uint64(i)], s.swaps[account] = account, uint64(i) })
		s.do(n.Clients[issuer], proof.Body{Op: proof.OpIssue, Transfers: []proof.Transfer{{To: account, Amount: 1000}}})
	})
}

// question keeps asking a node about the lab's own clients, and for each checkpoint. From a refused connection it learns that the node is down.
func (s *script) question(n *cluster.Node) {
	c, epoch := s.client(prober), uint64(0)
	ask := func(method string, q api.Question) *api.Call {
		time.Sleep(10 * time.Millisecond)
		call := c.Ask(s.waiting, n.Number, method, q)
		if strings.Contains(call.Failure, "connection refused") {
			n.WasDown(call.Sent)
		}
		return call
	}
	for s.waiting.Err() == nil {
		// The first answer after a start is the likeliest to be stale, so it is asked for with no floor.
		if !ask("get_balance", api.Question{Account: rand.Uint64N(400)}).Answered() {
			continue
		}
		seen := s.auditor.Seen()
		ask("get_balance", api.Question{Account: rand.Uint64N(400), MinPosition: seen})
		ask("get_receipt", api.Question{Sender: proof.Sender{Number: rand.Uint32N(lab.Clients)}.String(), Sequence: rand.Uint64N(1 + seen*11/10/lab.Clients)})
		ask("get_status", api.Question{})
		epoch += uint64(len(ask("get_checkpoints", api.Question{FromEpoch: epoch}).Answer.Checkpoints))
	}
}
