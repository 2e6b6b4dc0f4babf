package lab

import (
	"bufio"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/blake3"

	"outsider/cluster"
	"outsider/proof"
)

// Run is the lab's process, and the network that it has founded.
type Run struct {
	*cluster.Network
	Genesis cluster.Genesis
	Keys    []proof.Key // of the clients in genesis

	zero      time.Time
	transfers int
	process   *exec.Cmd
	lines     *bufio.Scanner
}

// Start returns once the founders are ready. The network has no endpoint for a liar, and of its signers only enough governors.
func Start(binary string, o cluster.Options, s *Schedule) *Run {
	r := &Run{Network: cluster.NewFolder(o)}
	r.transfers = s.write(r.Path("workload"))
	r.process = cluster.Pinned(o.Cores, binary, append([]string{"run", "--out", r.Path("run"), "--workload", r.Path("workload"),
		"--epochal", r.Binary(), "--port", fmt.Sprint(o.Port), "--seed", fmt.Sprint(s.Seed), "--statements"}, s.Flags...)...)
	log, err := os.Create(r.Path("lab.log"))
	cluster.Must(err)
	said, _ := r.process.StderrPipe()
	r.lines = bufio.NewScanner(io.TeeReader(said, log))
	cluster.Must(r.process.Start())
	r.zero = time.UnixMicro(int64(1e6 * r.numberAfter("the clock starts at Unix time")))

	r.readGenesis(r.Path("run/homes/0/founded-from/genesis.json"))
	for _, number := range s.Validators {
		r.Nodes = append(r.Nodes, &cluster.Node{Number: number, Settings: cluster.Settings{Statements: true}})
		r.Nodes[number].Endpoint.URL = fmt.Sprint("http://127.0.0.1:", o.Port+2+4*number+1)
	}
	for _, liar := range s.Liars {
		r.Nodes[liar].Endpoint.URL = ""
	}
	for _, number := range []uint32{1, 2} {
		seed := blake3.Sum256(fmt.Appendf(nil, `epochal lab Some(%d) ("governor", %d)`, s.Seed, number))
		r.Governors = append(r.Governors, proof.Signer{Network: r.ID, Key: ed25519.NewKeyFromSeed(seed[:]), Sender: proof.Sender{Kind: proof.Governor, Number: number}})
	}
	return r
}

// numberAfter waits for the lab to print some words and a number.
func (r *Run) numberAfter(words string) (number float64) {
	for r.lines.Scan() {
		if _, rest, found := strings.Cut(r.lines.Text(), words); found {
			_, err := fmt.Sscan(rest, &number)
			cluster.Must(err)
			return number
		}
	}
	cluster.Must(fmt.Errorf("the lab never said %q; see %s", words, r.Path("lab.log")))
	return 0
}

func (r *Run) readGenesis(path string) {
	var file struct {
		Rules struct {
			Epoch    time.Duration `json:"epoch_seconds"`
			Day      time.Duration `json:"day_seconds"`
			Recovery time.Duration `json:"recovery_seconds"`
			Quota    struct{ Accounts, Holds uint64 }
		}
		Founders []struct{ Stake, Ceiling uint64 }
		Clients  []struct {
			Member uint32
			Key    string
		}
		Accounts []cluster.Accounts
	}
	readJSON(path, &file)
	rules := file.Rules
	g := cluster.Genesis{OfLab: true, Accounts: file.Accounts, AccountQuota: rules.Quota.Accounts, HoldQuota: rules.Quota.Holds,
		Epoch: rules.Epoch * time.Second, Day: rules.Day * time.Second, Recovery: rules.Recovery * time.Second}
	for _, f := range file.Founders {
		g.Stakes, g.Ceilings = append(g.Stakes, f.Stake), append(g.Ceilings, f.Ceiling)
	}
	for _, c := range file.Clients {
		g.Clients, r.Keys = append(g.Clients, c.Member), append(r.Keys, cluster.Unhex(c.Key))
	}
	r.Genesis = g
	r.Identify(path)
}

func readJSON(path string, into any) {
	text, err := os.ReadFile(path)
	cluster.Must(err)
	cluster.Must(json.Unmarshal(text, into))
}

// At gives the moment of a time on the lab's clock.
func (r *Run) At(ms int) time.Time { return r.zero.Add(time.Duration(ms) * time.Millisecond) }

// Call is a transfer or a read of one of the lab's clients, which use the Rust SDK.
type Call struct {
	Client                    uint32
	Sequence, Epoch, Position uint64
	Transfer                  proof.Transfer // for a read, the account is From and its balance the Amount
	Outcome                   string
	Sent, Ended               time.Time
}

// Results is what the lab's clients saw.
type Results struct {
	Due              int // transfers
	Transfers, Reads []Call
}

// Finish waits for the end of the run, and has the lab stand still while the caller reads the log up to its last position.
// The complaints are the lab's own.
func (r *Run) Finish(readTo func(position uint64)) (seen Results, complaints string) {
	end := r.numberAfter("exporting the logs, to position")
	r.process.Process.Signal(syscall.SIGSTOP)
	readTo(uint64(end))
	r.process.Process.Signal(syscall.SIGCONT)
	for r.lines.Scan() {
	}
	r.process.Wait()
	var summary struct {
		Passed               bool
		Unresolved           int
		Violations, Failures []any
		UnmetChanges         []any `json:"unmet_changes"`
		FailedReads          int   `json:"failed_reads"`
		FailedResends        int   `json:"failed_resends"`
	}
	readJSON(r.Path("run/summary.json"), &summary)
	if !summary.Passed || len(summary.UnmetChanges)+summary.FailedReads+summary.FailedResends > 0 {
		complaints = fmt.Sprintf("%+v", summary)
	}
	return Results{r.transfers, r.calls("transfers.csv"), r.calls("reads.csv")}, complaints
}

func (r *Run) calls(table string) (calls []Call) {
	for row := range cluster.Table(filepath.Join(r.Path("run"), table)) {
		number := func(column string) uint64 { return uint64(row.Number(column)) }
		moment := func(column string) time.Time { return r.zero.Add(time.Duration(row.Number(column)) * time.Microsecond) }
		c := Call{Client: uint32(number("client")), Epoch: number("epoch"), Position: number("position"), Ended: moment("done_us")}
		if table == "reads.csv" {
			c.Sent, c.Transfer = moment("sent_us"), proof.Transfer{From: number("account"), Amount: number("balance")}
		} else {
			c.Sent, c.Transfer = moment("due_us"), proof.Transfer{From: number("from"), To: number("to"), Amount: number("amount")}
			c.Sequence, c.Outcome = number("sequence"), row.Text("outcome")
		}
		calls = append(calls, c)
	}
	return calls
}
