package lab

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"outsider/cluster"
)

// Few accounts are hot and balances are small, so that a change of order changes outcomes.
const (
	Clients     = 40
	hotAccounts = 400
	balance     = 1000
)

// leader stands in an event for whoever leads just then.
const leader = -1

// step is a row of the trace. A read is of the account `from`.
type step struct {
	atUs, client     int
	op               string
	from, to, amount int
}

// pair draws two different accounts among the first so many.
func (s *Schedule) pair(among int) (from, to int) {
	from = s.rng.IntN(among)
	return from, (from + 1 + s.rng.IntN(among-1)) % among
}

func (s *Schedule) call(atUs float64, client int, op string, from, to int) {
	s.trace = append(s.trace, step{int(atUs), client % Clients, op, from, to, s.between(1, balance/2)})
}

func (s *Schedule) drawSteadyLoad(rate int) {
	for at := 0.0; at < 1000*LoadMs; at += 1e6 * s.rng.ExpFloat64() / (1.25 * float64(rate)) {
		from, to := s.pair(choose(s.rng, hotAccounts, s.accounts))
		switch draw := s.rng.Float64(); {
		case draw < 0.16:
			s.call(at, s.rng.IntN(Clients), "read", from, 0)
		case draw < 0.2:
			s.call(at, from, "resend", 0, 0)
		case draw < 0.205: // from another client's account
			s.call(at, from+1, "transfer", from, to)
		default:
			s.call(at, from, "transfer", from, to)
		}
	}
}

func (s *Schedule) makeLumpy() {
	for i := range s.trace {
		if t := &s.trace[i]; t.op == "transfer" && s.rng.Float64() < 0.75 && t.from-t.from%Clients != t.to {
			t.atUs, t.client, t.from = t.atUs-t.atUs%1_000_000, 0, t.from-t.from%Clients
		}
	}
	slices.SortStableFunc(s.trace, func(a, b step) int { return cmp.Compare(a.atUs, b.atUs) })
}

// drawBurst has 25 times the rate for eight seconds, which overloads four cores. Half of that comes from three
// clients, whose backlogs grow far longer than a validator will hold. One call in seven is a read, and one a resend.
func (s *Schedule) drawBurst(rate int) {
	for at, times := 0.0, 1; at < 1000*LoadMs; at += 1e6 * s.rng.ExpFloat64() / (1.4 * float64(times*rate)) {
		from, to := s.pair(s.accounts)
		if times = 1; at >= 3e6 && at < 11e6 {
			times, from = 25, choose(s.rng, from, from-from%Clients+s.rng.IntN(3))
		}
		switch draw := s.rng.IntN(7); {
		case draw == 0:
			s.call(at, from, "read", to, 0)
		case draw == 1:
			s.call(at, from, "resend", 0, 0)
		case from != to:
			s.call(at, from, "transfer", from, to)
		}
	}
}

// write makes the three files of a workload, and gives the number of transfers in it.
func (s *Schedule) write(folder string) (transfers int) {
	network, _ := json.Marshal(map[string]any{"validators": len(s.stakes), "stakes": s.stakes, "clients": Clients, "accounts": s.accounts, "balance": balance})
	// The first row makes a warm-up, in which the checker's own clients can open their accounts.
	trace := []byte("at_us,client,op,from,to,amount\n-4000000,0,read,0,,\n")
	for _, t := range s.trace {
		switch trace = fmt.Appendf(trace, "%d,%d,%s,", t.atUs, t.client, t.op); t.op {
		case "transfer":
			trace, transfers = fmt.Appendf(trace, "%d,%d,%d\n", t.from, t.to, t.amount), transfers+1
		case "read":
			trace = fmt.Appendf(trace, "%d,,\n", t.from)
		default:
			trace = append(trace, ",,\n"...)
		}
	}
	events := []byte("at_ms,action,validators,value\n")
	for _, e := range s.events {
		whom := strings.NewReplacer("[", "", "]", "", fmt.Sprint(leader), "leader").Replace(fmt.Sprint(e.validators))
		events = fmt.Appendf(events, "%d,%s,%s,%v\n", e.atMs, e.action, whom, e.value)
	}
	cluster.Must(os.Mkdir(folder, 0o700))
	for name, text := range map[string][]byte{"network.json": network, "trace.csv": trace, "events.csv": events} {
		cluster.Must(os.WriteFile(filepath.Join(folder, name), text, 0o600))
	}
	return transfers
}
