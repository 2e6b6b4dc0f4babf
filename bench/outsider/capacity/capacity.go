// Package capacity holds a finished run of the lab against the size and the rate that P20 promises. Such a run takes many machines.
package capacity

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"outsider/cluster"
)

const (
	validators = 150
	clients    = 2000
	rate       = 30_000
	seconds    = 60 // the shortest run that counts
	// window is in seconds. Each must settle all but a second's worth of the rate, so that neither a long pause nor a growing backlog passes.
	window = 10
)

// run is what docs/internals/lab.md says of summary.json and timeline.csv.
type run struct {
	Passed       bool
	Unresolved   int
	PerSignature float64 `json:"transfers_per_signature"`
	Conditions   struct{ Validators, Clients int }

	offered, settled []int64 // in each second of the load
}

func sum(values []int64) (total int64) {
	for _, v := range values {
		total += v
	}
	return total
}

func (r run) flaws() (found []string) {
	require := func(holds bool, format string, args ...any) {
		if !holds {
			found = append(found, fmt.Sprintf(format, args...))
		}
	}
	length := len(r.offered)
	require(r.Passed && r.Unresolved == 0, "the lab failed it, with %d transfers unresolved", r.Unresolved)
	require(r.Conditions.Validators >= validators, "it had %d validators", r.Conditions.Validators)
	require(r.Conditions.Clients >= clients, "it had %d clients", r.Conditions.Clients)
	require(r.PerSignature == 1, "transfers shared signatures")
	require(length >= seconds, "it lasted %d s", length)
	// Arrivals are drawn, so their number may fall a little short.
	require(100*sum(r.offered) >= 99*rate*int64(length), "%d transfers were offered in %d s", sum(r.offered), length)
	require(sum(r.offered)-sum(r.settled) < rate, "it ended %d transfers behind", sum(r.offered)-sum(r.settled))
	fewest := int64(window * rate)
	for end := window; end <= length; end++ {
		fewest = min(fewest, sum(r.settled[end-window:end]))
	}
	require(fewest >= (window-1)*rate, "in its worst %d s it settled %d", window, fewest)
	return found
}

// Judge says whether the run in a folder kept the promise.
func Judge(folder string) bool {
	var r run
	text, err := os.ReadFile(filepath.Join(folder, "summary.json"))
	cluster.Must(err)
	cluster.Must(json.Unmarshal(text, &r))
	for row := range cluster.Table(filepath.Join(folder, "timeline.csv")) {
		if row.Number("second") >= 0 && row.Number("offered") > 0 {
			r.offered, r.settled = append(r.offered, row.Number("offered")), append(r.settled, row.Number("settled"))
		}
	}
	flaws := r.flaws()
	if len(flaws) > 0 {
		fmt.Printf("capacity: FAIL: P20: %q\n", flaws)
	} else {
		fmt.Printf("capacity: PASS: %d validators settled %d transfers in %d s\n", r.Conditions.Validators, sum(r.settled), len(r.settled))
	}
	return len(flaws) == 0
}
