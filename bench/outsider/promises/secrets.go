package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"outsider/api"
	"outsider/cluster"
	"outsider/proof"
)

// as completes a command with its signer.
func (s *script) as(signer proof.Signer, command ...any) []any {
	return append(command, "--as", signer.Sender.Number, "--key", s.n.KeyFile(signer))
}

type roleCall struct {
	allowed bool
	method  string
	api.Question
}

// callsOfPayer is the table of "Roles" in docs/reference/api.md, for a credential that pays for one client and not for its colleague.
func callsOfPayer(own, colleague proof.Signer) []roleCall {
	calls := []roleCall{
		{true, "get_balance", api.Question{Account: proof.SupplyAccount}},
		{true, "get_checkpoints", api.Question{}},
		{true, "get_status", api.Question{}},
		{false, "get_balance", api.Question{}},
		{false, "get_balance", api.Question{Stream: api.BalanceStream}},
		{false, "get_balance", api.Question{Stream: api.BalanceBatches}},
		{false, "get_log", api.Question{From: 1, Limit: 1}},
		{false, "get_statement", api.Question{From: 1, Limit: 1}},
	}
	for _, c := range []proof.Signer{own, colleague} {
		isOwn := c.Sender == own.Sender
		calls = append(calls,
			roleCall{isOwn, "submit", api.Question{Request: c.Sign(0, proof.Body{Op: proof.OpVoid})}},
			roleCall{isOwn, "get_receipt", api.Question{Sender: c.Sender.String()}},
			roleCall{isOwn, "get_sequence", api.Question{Sender: c.Sender.String()}},
			roleCall{false, "get_feed", api.Question{Client: c.Sender.Number, From: 1}},
			roleCall{false, "get_accounts", api.Question{Client: c.Sender.Number}})
	}
	return append(calls, roleCall{false, "get_receipt", api.Question{Sender: "client:0"}})
}

// payRole is chaos, while a credential that only pays keeps making every call at every node, through its starts with old and empty disks.
// No call may ever get the wrong verdict, and each must get the right one at some time.
func (s *script) payRole() {
	const member = 1
	own, colleague := s.register(member), s.register(member)
	s.n.Run("credential", "payroll", "--out", "payroll.token")
	s.n.Run(s.as(s.n.Operators[member], "member", "add-credential", "payroll.token", "--client", own.Sender.Number, "--sequence", commandSequence)...)
	endpoints := s.n.Endpoints()
	for i, n := range s.n.Nodes {
		endpoints[i].Token = n.Token("payroll.token")
	}
	payroll := api.NewClient(prober, endpoints, s.trust, nil)
	for _, c := range callsOfPayer(own, colleague) {
		s.work.Go(func() {
			confirmed := false
			for ; s.acting.Err() == nil; time.Sleep(50 * time.Millisecond) {
				node := rand.IntN(len(endpoints))
				ctx, cancel := context.WithTimeout(context.Background(), time.Second)
				answer, err := payroll.Conns[node].Call(ctx, time.Second, c.method, c.Question)
				cancel()
				if err != nil || answer.Problem != nil && answer.Problem.Code != "FORBIDDEN" {
					continue
				}
				if confirmed = true; (answer.Problem == nil) != c.allowed {
					s.note("wrong role", fmt.Sprintf("node %d, %v after its start, gave %s %v the problem %v", node, s.n.Nodes[node].Age(), c.method, c.Question, answer.Problem))
				}
			}
			if !confirmed {
				s.note("wrong role", fmt.Sprintf("%s %v was never answered or forbidden", c.method, c.Question))
			}
		})
	}
	s.chaos()
	if !cluster.Await(recovery, func() bool {
		call := s.auditor.Ask(context.Background(), 0, "get_sequence", api.Question{Sender: colleague.Sender.String(), MinPosition: s.auditor.Seen()})
		return call.Believed() && call.Answer.Next == 0
	}) {
		s.note("wrong role", "no proof that the forbidden request has no entry")
	}
}

// sealed has the command pay with details through storms. Each payment must be made once, and its text must open with
// the keys of the two banks and the overseer, with no third bank's, and be in no node's files.
func (s *script) sealed() {
	const payer, payee, secret = 1, 2, "<Nm>A very private name</Nm>"
	s.auditor.Record = nil
	newKey := func(file string) string {
		public, err := s.n.Try("keygen", "--encryption", file)
		cluster.Must(err)
		return string(bytes.TrimSpace(public))
	}
	opens := map[string]bool{"overseer.key": true}
	s.n.Run(s.as(s.n.Governors[0], "governor", "set-overseer", "--overseer", "Central bank", "--overseer-key", newKey("overseer.key"))...)
	for member := range 3 {
		file := fmt.Sprintf("details%d.key", member)
		s.n.Run(s.as(s.n.Operators[member], "member", "set-encryption-key", newKey(file))...)
		opens[file] = member == payer || member == payee
	}
	balance := func() float64 { return s.n.Run("balance", treasuries+payee)["balance"].(float64) }
	before := balance()
	positions := s.payThroughStorms(secret, s.as(s.n.Clients[treasurers+payer], "transfer", "--from", treasuries+payer, "--to", treasuries+payee, "--amount", "1minor"))
	s.say("%d payments carried details", len(positions))
	if paid := int(balance() - before); paid != len(positions) || paid == 0 {
		s.note("idempotency", fmt.Sprintf("%d keys made %d payments", len(positions), paid))
	}
	for text, position := range positions {
		for file, want := range opens {
			if shown, err := s.n.Try("details", position, "--key", file); bytes.Contains(shown, []byte(text)) != want {
				s.note("sealed details", fmt.Sprintf("at position %d, %s gave %q and %v", position, file, shown, err))
			}
		}
	}
	for _, n := range s.n.Nodes {
		if files, _ := exec.Command("grep", "-rlF", secret, n.Home, n.Home+".log").Output(); len(files) > 0 {
			s.note("sealed details", fmt.Sprintf("they are readable in %s", files))
		}
	}
}

// payThroughStorms repeats each command under its idempotency key until it succeeds, and gives the position of each text.
func (s *script) payThroughStorms(secret string, pay []any) map[string]uint64 {
	positions := map[string]uint64{}
	var payments sync.WaitGroup
	var calm atomic.Bool
	patient, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	for worker := range 4 {
		payments.Go(func() {
			for i := 0; !calm.Load(); i++ {
				key := fmt.Sprintf("payment-%d-%d", worker, i)
				cluster.Must(os.WriteFile(s.n.Path(key), []byte(key+secret), 0o600))
				var receipt struct{ Position uint64 }
				for life := rand.N(200 * time.Millisecond); receipt.Position == 0; life = 3 * time.Second {
					out, err := s.n.TryFor(life, slices.Concat(pay, []any{"--details", key, "--idempotency-key", key, "--json"})...)
					if time.Sleep(200 * time.Millisecond); err == nil {
						cluster.Must(json.Unmarshal(out, &receipt))
					} else if patient.Err() != nil {
						s.note("idempotency", err)
						return
					}
				}
				s.keep(func() { positions[key+secret] = receipt.Position })
			}
		})
	}
	for range 5 * s.rounds {
		s.steps(func() { s.storm(nil, nil) })
	}
	calm.Store(true)
	defer time.AfterFunc(recovery, giveUp).Stop()
	payments.Wait()
	return positions
}
