package promises

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"time"

	"outsider/cluster"
)

// How a call of an SDK can end, other than with an answer.
const (
	unknown    = "unknown" // time ran out
	killed     = "killed"
	calledOff  = "called off"
	failed     = "failed" // the command's status 1 or 2: it sent nothing that can settle
	unexpected = "unexpected"
)

// report is one call of an SDK, and what that told its user.
type report struct {
	Program, Method string
	Name            string // a payment's idempotency key, or a statement's mark
	Keyless         bool   // the name only gives the reference
	Account         uint64 // who pays or is read; a feed's client
	Other           uint64 // who is paid; where a feed or the log begins
	Amount          uint64
	Floor           uint64 // the highest position that the program had shown before
	Sent, Ended     time.Time
	Result
}

// Result is what an SDK said.
type Result struct {
	Error, Why       string
	Position, Epoch  uint64
	Done             bool
	Opening, Balance uint64
	Items            [][4]int64 // position, account, change and balance; for the log, position, epoch and time
	Mark             string
	Next             uint64
	File             string // of a request that has no receipt
}

func (r *report) String() string {
	return fmt.Sprintf("%s: %s %s (%d, %d), sent %s", r.Program, r.Method, r.Name, r.Account, r.Other, clock(r.Sent))
}

// shown is the highest position that the answer shows to be verified.
func (r *Result) shown() uint64 {
	if len(r.Items) > 0 {
		return max(r.Position, uint64(r.Items[len(r.Items)-1][0]))
	}
	return r.Position
}

// program is a user of one SDK. The Rust one is the command, which runs once for each call. The others run a worker, which is started again if it has been killed.
type program struct {
	*users
	name   string
	worker []string

	mu      sync.Mutex
	seen    uint64
	running map[*exec.Cmd]bool
	in      io.Writer
	calls   map[string]chan Result
	tags    int
}

// endpoints come in a new order each time, so that nodes that are behind get asked first.
func (p *program) endpoints() string {
	var urls []string
	for _, i := range rand.Perm(len(p.nodes)) {
		urls = append(urls, p.nodes[i].Endpoint.URL)
	}
	return strings.Join(urls, ",")
}

// start is called under the lock.
func (p *program) start(c *exec.Cmd) {
	c.Dir = p.folder
	cluster.Must(c.Start())
	p.running[c] = true
	p.processes.Add(1)
}

func (p *program) wait(c *exec.Cmd) int {
	c.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.running, c)
	p.processes.Done()
	return c.ProcessState.ExitCode()
}

func (p *program) kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.running {
		c.Process.Kill()
	}
}

// call makes a call, and records it.
func (p *program) call(r report) *report {
	p.power.RLock()
	p.mu.Lock()
	r.Program, r.Floor, r.Sent = p.name, p.seen, time.Now()
	var await func() Result
	if p.worker == nil {
		await = p.command(&r)
	} else {
		await = p.ask(&r)
	}
	p.mu.Unlock()
	p.power.RUnlock()
	r.Result = await()
	r.Ended = time.Now()
	p.mu.Lock()
	p.seen = max(p.seen, r.shown())
	p.mu.Unlock()
	p.s.keep(func() { p.s.r.Reports = append(p.s.r.Reports, &r) })
	return &r
}

func (p *program) ask(r *report) func() Result {
	if p.in == nil {
		p.startWorker()
	}
	p.tags++
	answer := make(chan Result, 1)
	p.calls[fmt.Sprint(p.tags)] = answer
	fmt.Fprintln(p.in, p.tags, r.Method, cmp.Or(r.Name, "-"), r.Account, r.Other, r.Amount)
	return func() Result { return <-answer }
}

// startWorker hands on what the last one had seen, as an SDK's user must.
func (p *program) startWorker() {
	c := cluster.Pinned("", p.worker[0], append(p.worker[1:], p.endpoints(), fmt.Sprintf("%x", p.s.n.Digest), fmt.Sprint(user), fmt.Sprint(p.seen))...)
	var complaints bytes.Buffer
	c.Stderr = &complaints
	p.in, _ = c.StdinPipe()
	out, _ := c.StdoutPipe()
	p.start(c)
	go func() {
		for lines := bufio.NewReader(out); ; {
			line, err := lines.ReadString('\n')
			if err != nil {
				break
			}
			tag, text, _ := strings.Cut(line, " ")
			var answer Result
			cluster.Must(json.Unmarshal([]byte(text), &answer))
			p.mu.Lock()
			p.calls[tag] <- answer
			delete(p.calls, tag)
			p.mu.Unlock()
		}
		end := Result{Error: killed}
		if p.wait(c) >= 0 {
			end = Result{Error: unexpected, Why: "it stopped by itself: " + complaints.String()}
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, answer := range p.calls {
			answer <- end
		}
		p.in, p.calls = nil, map[string]chan Result{}
	}()
}

// command runs the command. A third of its payments are killed, or given too little time.
func (p *program) command(r *report) func() Result {
	args, timeout, life := []any{r.Method, r.Account}, 6*time.Second, 10*time.Minute
	if p.follows { // a process that finds most of its endpoints silent first waits for them for four seconds
		timeout += 4 * time.Second
	}
	switch r.Method {
	case "pay":
		args = []any{"transfer", "--from", r.Account, "--to", r.Other, "--amount", fmt.Sprint(r.Amount, "minor"), "--idempotency-key", r.Name}
		if r.Keyless {
			args = append(args[:len(args)-2], "--reference", fmt.Sprintf("%x", referenceOf(r.Name)))
		}
		if r.File != "" {
			args = []any{"submit", r.File}
		}
		if short := time.Millisecond + rand.N(500*time.Millisecond); rand.IntN(6) == 0 {
			life = short
		} else if rand.IntN(5) == 0 {
			timeout = short
		}
	case "statement":
		args = append(args, "--after", r.Name)
	case "feed":
		args = []any{"feed", "--client", r.Account, "--from", r.Other}
	case "log":
		args = []any{"log", "--from", r.Other, "--limit", 200}
	}
	if !p.follows {
		args = append(args, "--endpoint", p.endpoints())
	}
	c := p.s.n.Command(append(args, "--json", "--timeout", fmt.Sprint(timeout.Milliseconds(), "ms"))...)
	var out, complaints bytes.Buffer
	c.Stdout, c.Stderr = &out, &complaints
	p.start(c)
	return func() Result {
		defer time.AfterFunc(life, func() { c.Process.Kill() }).Stop()
		status := p.wait(c)
		if status == 0 || status == 3 && r.Method == "pay" {
			return printed(r, &out)
		}
		var last struct{ Reason, File string }
		why := strings.TrimSpace(complaints.String())
		json.Unmarshal([]byte(why[strings.LastIndex(why, "\n")+1:]), &last)
		switch {
		case status < 0:
			return Result{Error: killed}
		case last.Reason == "called_off":
			return Result{Error: calledOff, Why: why}
		case last.Reason != "timed_out" && !(r.Keyless && last.Reason == "sequence_taken"):
			return Result{Error: unexpected, Why: fmt.Sprintf("status %d: %s", status, why)}
		case status != 4 && r.Method == "pay":
			return Result{Error: failed, Why: why}
		}
		return Result{Error: unknown, Why: why, File: last.File}
	}
}

// printed reads what docs/reference/json-output.md describes.
func printed(r *report, out io.Reader) (got Result) {
	for values := json.NewDecoder(out); values.More(); {
		var v struct {
			Position, Epoch, Time, Account, Change, Balance int64
			Outcome                                         any
			Mark                                            string
			Opening                                         uint64 `json:"opening_balance"`
			Closing                                         uint64 `json:"closing_balance"`
		}
		cluster.Must(values.Decode(&v))
		switch {
		case r.Method == "log":
			got.Items = append(got.Items, [4]int64{v.Position, v.Epoch, v.Time})
		case r.Method == "feed":
			got.Items, got.Next = append(got.Items, [4]int64{v.Position, v.Account, v.Change}), uint64(v.Position+1)
		case r.Method == "statement" && v.Mark == "":
			got.Items = append(got.Items, [4]int64{v.Position, int64(r.Account), v.Change, v.Balance})
		default:
			got.Position, got.Epoch, got.Done, got.Mark = uint64(v.Position), uint64(v.Epoch), v.Outcome == "done", v.Mark
			got.Opening, got.Balance = v.Opening, v.Closing+uint64(v.Balance)
		}
	}
	return got
}
