package promises

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"outsider/api"
	"outsider/cluster"
	"outsider/proof"
)

// stealOnlyHomes copies every founder's home at one instant under load, node keys and pairings included. Two closes then retire the voting keys in them.
func (s *script) stealOnlyHomes() {
	s.steadyLoad()
	s.steps(s.closeOnce, func() { s.nap(1000, 3000); snapshot(".stolen", s.founders()...) }, s.closeOnce, s.closeOnce)
}

// stolenHomes gives the thieves every validator's address, so that nobody tells them of a later epoch. They try with no cosigners, with the banks' own,
// and with new ones. They may convince not even a client that knows only genesis. The banks then return, and must go on with their stakes.
func (s *script) stolenHomes() {
	s.auditor.Record, s.waiting = nil, context.Background()
	nodes, cosigners := s.founders(), cluster.Cosigners(s.founders()...)
	setAside := func(machines []*cluster.Node) (putBack func()) {
		cluster.Kill(machines...)
		for _, m := range machines {
			cluster.Must(os.Rename(m.Home, m.Home+".true"))
		}
		return func() {
			cluster.Kill(machines...)
			for _, m := range machines {
				cluster.Must(os.RemoveAll(m.Home))
				cluster.Must(os.Rename(m.Home+".true", m.Home))
			}
			cluster.Start(machines...)
		}
	}
	steal := func() {
		cluster.Kill(nodes...)
		for _, n := range nodes {
			cluster.Copy(n.Home+".stolen", n.Home)
		}
	}
	s.n.Run("balance", 0) // moves the command's trust forward
	nodesReturn := setAside(nodes)
	steal()
	s.certifiesNothing("the banks' cosigners")
	cosignersReturn := setAside(cosigners)
	steal()
	s.certifiesNothing("no cosigners")
	steal()
	for _, n := range nodes {
		n.ReplaceCosigner()
	}
	s.certifiesNothing("new cosigners")
	cluster.Kill(nodes...)
	cosignersReturn()
	nodesReturn()
	s.steps(func() { s.say("the banks are back") }, s.keepsStakes, s.audit)
	if out, err := s.n.Try("status"); err != nil || strings.Contains(string(out), "accused") {
		s.note("stake lost", fmt.Sprintf("epochal status: %v %s", err, out))
	}
}

// certifiesNothing starts the stolen homes, and asks each for a payment and a close that the true log does not have.
func (s *script) certifiesNothing(with string) {
	const stolenEpoch, unused = 2, 5000
	cluster.Start(s.founders()...)
	forgeries := [][]byte{
		s.n.Clients[treasurers].Sign(100, proof.Pay(proof.Transfer{From: treasuries, Amount: 1})),
		s.n.Governors[0].Sign(s.sequences[s.n.Governors[0].Sender]+20, proof.Body{Op: proof.OpApprove, Motion: &proof.Motion{Kind: proof.EarlyClose, Number: unused}}),
	}
	ctx, cancel := context.WithTimeout(context.Background(), stallBound)
	defer cancel()
	naive := api.NewClient(0, s.n.Endpoints(), s.newTrust(s.pinned), nil)
	var all sync.WaitGroup
	ask := func(node int, request []byte) {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if call := naive.Ask(ctx, node, "submit", api.Question{Request: request}); call.Believed() {
				s.note("stolen homes", fmt.Sprintf("with %s, they gave a receipt for position %d", with, call.Entry().Position))
				return
			}
		}
	}
	for _, n := range s.founders() {
		for _, request := range forgeries {
			all.Go(func() { ask(n.Number, request) })
		}
	}
	all.Wait()
	for _, n := range s.founders() {
		status := n.Status()
		s.say("with %s, the stolen home of %d is %q in epoch %d at %d, ready=%v", with, n.Number, status.Role, status.Epoch, status.Position, status.Ready)
		if status.Epoch > stolenEpoch {
			s.note("stolen homes", fmt.Sprintf("with %s, node %d is in epoch %d", with, n.Number, status.Epoch))
		}
		if status.Role == "" {
			cluster.Must(fmt.Errorf("the stolen home of %d does not run, so nothing was tried: %s", n.Number, n.LastWords()))
		}
	}
	if out, err := s.n.Try("balance", 0, "--timeout", "2s"); err == nil {
		s.note("stolen homes", fmt.Sprintf("with %s, epochal balance believed them: %s", with, out))
	}
}
