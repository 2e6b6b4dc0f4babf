package promises

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"outsider/api"
	"outsider/cluster"
	"outsider/proof"
)

// payment is a request that was sent around a disaster, with its entry if it got a receipt.
type payment struct {
	request []byte
	entry   proof.Entry
}

// disaster loses three validators of seven under load, and follows docs/operate/disaster.md, three times over. The model
// does not follow this, so nothing is recorded: each receipt is held against the recovered log instead.
func (s *script) disaster() {
	s.auditor.Record, s.waiting = nil, context.Background()
	payer := s.n.Clients[treasurers]
	payee := s.do(payer, proof.Body{Op: proof.OpOpenAccount, Currency: eur}).Number
	var payments []*payment
	audit := []any{"audit", "genesis.json"}
	for range 3 * s.rounds {
		lost := s.blockingSet(nil)
		survivors := s.others(lost...)
		payments = append(payments, s.payUntilLost(payer, payee, lost, survivors)...)
		digest, recovered := s.recoverFrom(survivors)
		if recovered == nil {
			return
		}
		uninformed := api.NewClient(0, s.n.Endpoints(), s.trust, nil)
		if uninformed.Ask(s.waiting, survivors[0].Number, "get_balance", api.Question{}).Believed() {
			s.note("recovery from a disaster", "a client that was not given the digest believes the recovered log")
		}
		if _, err := s.n.Try("balance", 0, "--timeout", "3s"); err == nil {
			s.note("recovery from a disaster", "the command believes the recovered log, and was not given the digest")
		}
		s.inform(digest, recovered)
		s.paidOnce(payments, payee, survivors)

		for i, n := range lost { // the first turns up whole, and the others are rebuilt
			if i > 0 {
				n.Wipe("data", "keys", "statements")
				n.Disk = "empty data keys statements"
			}
			s.n.Run("trust", "renew", digest, "--home", n.Home)
		}
		cluster.Start(lost...)
		if err := cluster.AwaitVoting(recovery, lost...); err != nil {
			s.note("no recovery", err)
			return
		}
		s.awaitWhole()
		s.paidOnce(payments, payee, lost)
		audit = append(audit, "--recovery", digest)
		if _, err := s.n.Try(audit...); err != nil {
			s.note("audit failed", err)
		}
	}
}

// lostForGood loses three of seven, of which two return. Those, and a leaver, must wait until the governor cancels the third's join.
// That one then returns under a new ceiling.
func (s *script) lostForGood() {
	s.auditor.Record, s.waiting = nil, context.Background()
	payer := s.n.Clients[treasurers]
	payee := s.do(payer, proof.Body{Op: proof.OpOpenAccount, Currency: eur}).Number
	survivors, lost := s.n.Nodes[:4], s.n.Nodes[4:]
	payments := s.payUntilLost(payer, payee, lost, survivors)
	digest, recovered := s.recoverFrom(survivors)
	if recovered == nil {
		return
	}
	s.inform(digest, recovered)
	rebuild := func(n *cluster.Node) {
		n.Wipe("data", "keys", "statements")
		n.Disk = "empty data keys statements"
		s.n.Run("trust", "renew", digest, "--home", n.Home)
		cluster.Start(n)
		s.settle()
	}
	s.do(s.n.Operators[3], proof.Body{Op: proof.OpLeave})
	for _, n := range lost[:2] {
		rebuild(n)
		s.expectSeats(fmt.Sprintf("with member %d back and 6 lost", n.Number), 0, 1, 2, 3)
	}
	s.paidOnce(payments, payee, s.n.Running())
	s.move(proof.Motion{Kind: proof.CancelJoin, Member: 6})
	s.expectSeats("with the join of 6 cancelled", 0, 1, 2, 4, 5)
	s.switchOff(s.n.Nodes[3])
	askForSeat := proof.Body{Op: proof.OpSetStake, Number: 100, Account: treasuries + 6}
	if o := s.do(s.n.Operators[6], askForSeat); o.Name() != "stake_above_ceiling" {
		s.note("wrong outcome", fmt.Sprintf("a member whose join was cancelled asks again, and gets %+v", o))
	}
	s.move(proof.Motion{Kind: proof.SetCeiling, Member: 6, Number: 100})
	rebuild(lost[2])
	s.do(s.n.Operators[6], askForSeat)
	s.expectSeats("with member 6 back", 0, 1, 2, 4, 5, 6)
	s.awaitWhole()
	s.paidOnce(payments, payee, s.n.Running())
	if _, err := s.n.Try("audit", "genesis.json", "--recovery", digest); err != nil {
		s.note("audit failed", err)
	}
}

// unreachableClose goes beyond the bound. One survivor of seven is far behind, one less so but has no state, and the third has the next checkpoint but no entries.
// None of them may draft a plan, and the first must export all that the second has.
func (s *script) unreachableClose() {
	s.auditor.Record, s.waiting = nil, context.Background()
	payer := s.n.Clients[treasurers]
	payee := s.do(payer, proof.Body{Op: proof.OpOpenAccount, Currency: eur}).Number
	survivors := s.n.Nodes[:3]
	behind, ahead, told := survivors[0], survivors[1], survivors[2]
	pay := func() {
		for range 20 {
			request := payer.Sign(s.sequences[payer.Sender], proof.Pay(proof.Transfer{From: treasuries, To: payee, Amount: 1}))
			s.sequences[payer.Sender]++
			s.auditor.Submit(s.waiting, told.Number, request)
		}
	}
	cluster.Stop(behind)
	pay()
	kept := s.auditor.Seen()
	cluster.Await(recovery, func() bool { return ahead.Status().Position >= kept })
	cluster.Stop(ahead)
	pay()
	s.expectSeats("with 0 and 1 down", 0, 1, 2, 3, 4, 5, 6)
	closed := s.committee()
	cluster.Await(recovery, func() bool { return told.Status().Epoch > closed.Epoch() })
	cluster.Stop(s.n.Running()...)
	files, _ := filepath.Glob(told.Path("data/*"))
	for _, file := range files {
		if !strings.HasPrefix(filepath.Base(file), "checkpoint-") {
			cluster.Must(os.RemoveAll(file))
		}
	}
	ahead.Wipe("data/accounts.pages", "data/ledger.pages") // so that it reports its entries

	var reports []any
	for _, n := range survivors {
		s.n.Run("disaster", "report", "--home", n.Home, "--erase-voting-keys", "--out", n.Home+".report")
		reports = append(reports, n.Home+".report")
	}
	for _, n := range survivors {
		_, err := s.n.Try(append([]any{"disaster", "plan", "--home", n.Home, "--out", "recovery.plan"}, reports...)...)
		reason := "no complete state"
		if n == behind { // the only one whose state was left
			reason = "no survivor here has its last entries"
		}
		if s.say("node %d drafts a plan: %v", n.Number, err); err == nil || !strings.Contains(err.Error(), reason) {
			s.note("recovery from a disaster", fmt.Sprintf("node %d does not refuse a plan with %q: %v", n.Number, reason, err))
		}
	}
	export := s.n.Run(append([]any{"disaster", "export", "--home", behind.Home, "--founders", 0, "--custodian", 0, "--out", "export"}, reports...)...)
	accounts, _ := os.ReadFile(filepath.Join(s.n.Dir, "export", "accounts.csv"))
	row := regexp.MustCompile(fmt.Sprintf(`(?m)^%d,\d+,EUR,0\.20,`, payee))
	if uint64(export["position"].(float64)) < kept || export["whole_log"] != false || !row.Match(accounts) {
		s.note("recovery from a disaster", fmt.Sprintf("the export lacks the 20 payments up to %d, or claims to be the whole log: %v", kept, export))
	}
}

// inform is step 7.
func (s *script) inform(digest any, recovered *proof.Checkpoint) {
	s.n.Run("trust", "renew", digest)
	s.trust = s.newTrust(recovered)
	s.auditor = api.NewClient(auditor, s.n.Endpoints(), s.trust, nil)
}

// payUntilLost pays 1 at a time at every node. Two survivors fall behind, and the others hear late, before the lost ones die.
func (s *script) payUntilLost(payer proof.Signer, payee uint64, lost, survivors []*cluster.Node) (payments []*payment) {
	ctx, stop := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for i := range 5 * len(s.n.Nodes) {
		all.Go(func() {
			for ctx.Err() == nil {
				p := &payment{}
				s.keep(func() {
					p.request = payer.Sign(s.sequences[payer.Sender], proof.Pay(proof.Transfer{From: treasuries, To: payee, Amount: 1}))
					s.sequences[payer.Sender]++
					payments = append(payments, p)
				})
				if last, _ := s.auditor.Submit(ctx, i%len(s.n.Nodes), p.request); last.Believed() {
					p.entry = last.Entry()
				}
			}
		})
	}
	s.nap(500, 1500)
	s.n.Links.Between(survivors[:2], s.n.Nodes, cluster.Link{Broken: true})
	s.n.Links.Set(lost, survivors[2:], cluster.Link{Delay: 100 * time.Millisecond})
	s.nap(1500, 3000)
	s.atRollCall()
	s.n.Links.Between(lost, survivors, cluster.Link{Broken: true})
	s.nap(0, 500)
	cluster.Kill(lost...)
	s.say("%v are lost", numbers(lost))
	s.mendLinks()
	time.Sleep(time.Second)
	stop()
	all.Wait()
	return payments
}

// recoverFrom takes steps 1 to 6, and gives the recovery checkpoint.
func (s *script) recoverFrom(survivors []*cluster.Node) (digest any, recovered *proof.Checkpoint) {
	positions := make([]uint64, len(survivors))
	if !cluster.Await(recovery, func() bool {
		for i, n := range survivors {
			positions[i] = n.Status().Position
		}
		return slices.Min(positions) == slices.Max(positions)
	}) {
		s.note("no recovery", fmt.Sprintf("the survivors %v never showed one position, but %v", numbers(survivors), positions))
	}
	cluster.Stop(survivors...)
	draft, adopt := []any{"disaster", "plan"}, []any{"disaster", "adopt", "recovery.plan"}
	for _, n := range survivors {
		draft = append(draft, n.Home+".report")
		s.n.Run("disaster", "report", "--home", n.Home, "--erase-voting-keys", "--out", n.Home+".report")
	}
	plan := s.n.Run(append(draft, "--home", s.anyOf(survivors).Home, "--out", "recovery.plan")...)
	digest = plan["digest"]
	s.say("the plan ends epoch %v at position %v", plan["epoch"], plan["position"])
	adopt = append(adopt, s.approve(digest)...)
	for _, n := range survivors {
		if s.n.Run("disaster", "check", "recovery.plan", "--home", n.Home)["digest"] != digest {
			s.note("recovery from a disaster", fmt.Sprintf("node %d works out another digest", n.Number))
		}
		s.n.Run(append(adopt, "--digest", digest, "--home", n.Home)...)
	}
	cluster.Start(survivors...)
	return digest, s.resume(plan, survivors)
}

// approve has every operator sign the plan, and gives the approvals' files.
func (s *script) approve(digest any) (files []any) {
	for i, n := range s.n.Nodes {
		cluster.Must(os.WriteFile(n.Home+".operator", fmt.Appendf(nil, "%x", s.n.Operators[i].Key.Seed()), 0o600))
		s.n.Run("disaster", "sign", "recovery.plan", "--digest", digest, "--key", n.Home+".operator", "--out", n.Home+".approval")
		files = append(files, n.Home+".approval")
	}
	return files
}

// resume gives the recovery checkpoint, once the survivors vote.
func (s *script) resume(plan map[string]any, survivors []*cluster.Node) *proof.Checkpoint {
	if err := cluster.AwaitVoting(recovery, survivors...); err != nil {
		s.note("no recovery", err)
		return nil
	}
	answer, _ := api.Dial(survivors[0].Endpoint).Call(s.waiting, api.Patience, "get_checkpoints", api.Question{FromEpoch: uint64(plan["epoch"].(float64))})
	for _, raw := range answer.Checkpoints {
		if c, err := proof.ParseCheckpoint(raw); err == nil && fmt.Sprintf("%x", c.Digest) == plan["digest"] {
			return c
		}
	}
	cluster.Must(errors.New("a survivor does not serve the recovery checkpoint"))
	return nil
}

// paidOnce sends every payment again. One that had a receipt must get the same entry, and the payee must have one unit for each.
func (s *script) paidOnce(payments []*payment, payee uint64, nodes []*cluster.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*recovery)
	defer cancel()
	parallel(len(payments), func(i int) {
		p := payments[i]
		switch last, _ := s.auditor.Submit(ctx, nodes[i%len(nodes)].Number, p.request); {
		case !last.Believed():
			s.note("resend not answered", fmt.Sprintf("payment %d, after a disaster: %v %s", i, last.Answer.Problem, last.Verdict))
		case p.entry.Position != 0 && p.entry.Hash != last.Entry().Hash:
			s.note("recovery from a disaster", fmt.Sprintf("payment %d was saved at %d, and now has another entry, at %d", i, p.entry.Position, last.Entry().Position))
		default:
			p.entry = last.Entry()
		}
	})
	for _, n := range nodes {
		var call *api.Call
		if !cluster.Await(recovery, func() bool {
			call = s.auditor.Ask(ctx, n.Number, "get_balance", api.Question{Account: payee, MinPosition: s.auditor.Seen()})
			return call.Believed()
		}) || call.Answer.Balance != uint64(len(payments)) {
			s.note("recovery from a disaster", fmt.Sprintf("%d payments of 1 made %d at node %d: %v", len(payments), call.Answer.Balance, n.Number, call.Answer.Problem))
		}
	}
	s.say("%d payments were held against %v", len(payments), numbers(nodes))
}
