package promises

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"outsider/api"
	"outsider/cluster"
	"outsider/proof"
)

const (
	// streamMiB is four times a connection's largest credit, which leaves room for the buffers at both ends.
	streamMiB = 64
	// nodeMiB is what the documents let a node hold for calls, in a leader's queue, in blocks that are not committed, and in its cache.
	nodeMiB = 512 + 64 + 2*96 + 256
)

// cram keeps writing calls to a stream, and reads no more than the first response. It gives the MiB that the
// node took before it stopped reading or ended the stream, but gives up at streamMiB.
func cram(node api.Endpoint, method string, patience time.Duration, next func() []byte) float64 {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	body, out := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	go func() {
		defer cancel()
		node.Stream(ctx, method, body, func(api.Message) { <-ctx.Done() })
	}()
	taken, stuck := 0, time.AfterFunc(recovery, cancel)
	for err := error(nil); err == nil && taken < streamMiB<<20; stuck.Reset(patience) {
		var calls []byte
		for len(calls) < 1<<15 {
			calls = append(calls, next()...)
		}
		var n int
		n, err = out.Write(calls)
		taken += n
	}
	return float64(taken) / (1 << 20)
}

// queues crams node 0 with calls of each kind, with a quorum and without. Then waves of connections each leave it as many large requests as it
// will take, and hang up, until it has been sent twice what it may hold. It must stop each stream, stay within its memory, and settle again afterwards.
func (s *script) queues() {
	const patience = 2 * time.Second
	n, absent := s.n.Nodes[0], s.n.Nodes[2:]
	var sequence atomic.Uint64
	request := func(transfers int) []byte {
		return s.n.Clients[large].Sign(sequence.Add(1)-1, proof.Pay(slices.Repeat([]proof.Transfer{{From: largeAccount, Amount: 1}}, transfers)...))
	}
	eachKind := func(when string) {
		for method, next := range map[string]func() []byte{
			api.SubmitStream:   func() []byte { return api.AppendSubmit(nil, request(1), 0) },
			api.SubmitBatches:  func() []byte { return api.AppendBatch(nil, [][]byte{request(1)}, []uint64{0}) },
			api.BalanceStream:  func() []byte { return api.AppendBalance(nil, largeAccount, 0) },
			api.BalanceBatches: func() []byte { return api.AppendBalances(nil, largeAccount) },
		} {
			taken := cram(n.Endpoint, method, patience, next)
			if s.say("%s, %s took %.1f MiB", when, method, taken); taken >= streamMiB {
				s.note("no bound", fmt.Sprintf("%s, %s goes on reading from a client that reads nothing", when, method))
			}
		}
	}
	before := n.PeakMiB()
	eachKind("with a quorum")
	cluster.Kill(absent...)
	eachKind("with no quorum")
	var taken float64
	for wave := 0; wave < 30 && taken < 2*nodeMiB; wave++ {
		var all sync.WaitGroup
		for range 128 {
			all.Go(func() {
				more := cram(n.Endpoint, api.SubmitBatches, patience, func() []byte { return api.AppendBatch(nil, [][]byte{request(1024)}, []uint64{0}) })
				s.keep(func() { taken += more })
			})
		}
		all.Wait()
	}
	rise := n.PeakMiB() - before
	if s.say("the waves sent %.0f MiB, and the node's memory rose by %d", taken, rise); rise > nodeMiB {
		s.note("no bound", fmt.Sprintf("the node's memory rose by %d MiB", rise))
	}
	cluster.Start(absent...)
	ctx, cancel := context.WithTimeout(context.Background(), recovery)
	defer cancel()
	void := s.n.Clients[user].Sign(0, proof.Body{Op: proof.OpVoid})
	if last, _ := api.NewClient(user, []api.Endpoint{n.Endpoint}, s.trust, nil).Submit(ctx, 0, void); !last.Believed() {
		s.note("no recovery", fmt.Sprintf("after the waves, node 0 gives %v %s", last.Answer.Problem, last.Failure))
	}
}
