package capacity

import (
	"slices"
	"testing"
)

func sound() run {
	r := run{Passed: true, PerSignature: 1, offered: slices.Repeat([]int64{rate}, seconds), settled: slices.Repeat([]int64{rate}, seconds)}
	r.Conditions.Validators, r.Conditions.Clients = validators, clients
	return r
}

func TestARunPassesOnlyIfItFallsShortInNothing(t *testing.T) {
	if flaws := sound().flaws(); len(flaws) > 0 {
		t.Error(flaws)
	}
	for what, spoil := range map[string]func(*run){
		"a violation":       func(r *run) { r.Passed = false },
		"few validators":    func(r *run) { r.Conditions.Validators-- },
		"few clients":       func(r *run) { r.Conditions.Clients-- },
		"shared signatures": func(r *run) { r.PerSignature = 2 },
		"a short run":       func(r *run) { r.offered, r.settled = r.offered[1:], r.settled[1:] },
		"a low rate":        func(r *run) { r.offered = slices.Repeat([]int64{29_000}, seconds); r.settled = r.offered },
		"a growing backlog": func(r *run) { r.settled = slices.Repeat([]int64{29_000}, seconds) },
		"a pause":           func(r *run) { copy(r.settled[20:], []int64{0, 0, 3 * rate}) },
	} {
		r := sound()
		if spoil(&r); len(r.flaws()) != 1 {
			t.Errorf("%s gave %q", what, r.flaws())
		}
	}
}
