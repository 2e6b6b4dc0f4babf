package promises

import (
	"context"
	"fmt"
	"slices"

	"outsider/api"
	"outsider/cluster"
	"outsider/proof"
)

// nodeKeys changes a node key again and again, mostly in a roll call, and kills all in between.
func (s *script) nodeKeys() {
	for range 4 * s.rounds {
		s.steps(func() { s.atRollCall(); s.rotateNodeKey(); s.awaitWhole() }, s.killAll)
	}
}

// signingKeys replaces an operator's key and the governor's, and names a recovery key. Nothing is recorded, since the model has no such keys.
func (s *script) signingKeys() {
	s.auditor.Record, s.waiting = nil, context.Background()
	expect := func(want string, o proof.Outcome, what string) {
		if o.Name() != want {
			s.note("change of key", fmt.Sprintf("%s is %s, and not %s", what, o.Name(), want))
		}
	}
	naming := func(op proof.Op, holder proof.Signer, use proof.Use) proof.Body {
		return proof.Body{Op: op, Key: holder.Public(), Proof: holder.Prove(use)}
	}
	old, next, rescue := s.n.Operators[1], proof.NewSigner(s.n.ID, proof.Operator, 1), proof.NewSigner(s.n.ID, proof.RecoveryKey, 1)
	for _, op := range []proof.Op{proof.OpRotateOperatorKey, proof.OpSetRecoveryKey, proof.OpRotateNodeKey, proof.OpAddObserver} {
		expect("weak_key", s.do(old, proof.Body{Op: op}), fmt.Sprint("a key of zeros in operation ", op))
		expect("key_not_proved", s.do(old, naming(op, next, proof.ForNode(2))), fmt.Sprint("another member's proof in operation ", op))
	}
	expect("weak_key", s.do(old, proof.Body{Op: proof.OpRegisterClient}), "a client's key of zeros")
	expect("done", s.do(old, naming(proof.OpRotateOperatorKey, next, proof.ForSigning)), "a new operator key")
	expect("done", s.do(next, naming(proof.OpSetRecoveryKey, rescue, proof.ForSigning)), "a first recovery key")
	for _, want := range []string{"scheduled", "not_due"} {
		expect(want, s.do(rescue, naming(proof.OpRecoverOperatorKey, old, proof.ForSigning)), "a recovery of the operator key")
	}
	governor := proof.NewSigner(s.n.ID, proof.Governor, 0)
	expect("key_not_proved", s.move(proof.Motion{Kind: proof.ReplaceGovernor, Key: governor.Public()}), "a governor's key with no proof")
	expect("done", s.move(proof.Motion{Kind: proof.ReplaceGovernor, Key: governor.Public(), Proof: governor.Prove(proof.ForSigning)}), "a new governor's key")

	cluster.Kill(s.n.Nodes...)
	s.n.Nodes[0].Wipe("data")
	s.n.Nodes[0].Disk = "empty data"
	cluster.Start(s.n.Nodes...)
	for _, n := range s.n.Nodes {
		for _, retired := range []proof.Signer{old, s.n.Governors[0]} {
			var call *api.Call
			request := retired.Sign(s.sequences[retired.Sender], proof.Body{Op: proof.OpVoid})
			cluster.Await(recovery, func() bool {
				call = s.auditor.Ask(s.waiting, n.Number, "submit", api.Question{Request: request})
				return call.Failure == "" && (call.Answered() || !slices.Contains(retryable, call.Answer.Problem.Code))
			})
			if p := call.Answer.Problem; p == nil || p.Code != "WRONG_KEY" {
				s.note("change of key", fmt.Sprintf("node %d answers the old key of %v with %v %s", n.Number, retired.Sender, p, call.Failure))
			}
		}
	}
	for _, signer := range []proof.Signer{next, governor} {
		expect("done", s.do(signer, proof.Body{Op: proof.OpVoid}), fmt.Sprint("a void by the new key of ", signer.Sender))
	}
	s.audit()
}
