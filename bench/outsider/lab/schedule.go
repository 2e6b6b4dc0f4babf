// Package lab draws runs for epochal-lab, makes them and reads their results, as docs/internals/lab.md describes. Only the lab has Byzantine validators.
package lab

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Times are in milliseconds on the lab's clock.
const (
	LoadMs = 32_000
	// A leave may wait for absent members at three closes. One more may be under way, or a newcomer's first.
	lastCloses, lastCloseMs = 5, 4000
)

var lies = strings.Fields(`equivocate withhold censor forge-reads corrupt-chunks stale-keys slow bad-stripes bad-requests
	wrong-statements wrong-times silent-relay spoil-votes rogue-keys answer-and-vanish flood drop-requests
	early-blocks late-qc false-confirmations hide-commits false-age long-chain amplify whisper stuff crowd`)

var rudeness = []string{"", "one-key", "many-keys", "batches", "resends", "reads", "forgeries", "impersonation"}

type event struct {
	atMs       int
	action     string
	validators []int
	value      any
}

// Schedule is a network, its load and its faults. Faults come in rounds, with calm between. Anyone may be killed, paused or cut
// off, a quorum or not. Only the suspects lie or lose their disks, and they hold under a third of any committee that could be seated.
type Schedule struct {
	Seed       uint64
	Validators []int // founders and newcomers
	Liars      []int
	Lies       []string
	LiarsLead  bool
	Rounds     [][2]int // when each begins and ends
	Flags      []string

	rng      *rand.Rand
	stakes   []int
	least    []int // the least stake that each founder may ever have. A newcomer's seat is never counted on
	suspects []int
	changed  []int
	accounts int
	events   []event
	trace    []step
}

// Faults has rounds of faults under a steady load.
func Faults(seed uint64, rate int) *Schedule {
	s := newSchedule(seed)
	s.drawLies()
	s.drawRounds()
	s.drawSteadyLoad(rate)
	return s
}

// Rekeying is Faults, but every lost disk takes the voting keys with it, and its validator may ask for a close within a second.
func Rekeying(seed uint64, rate int) *Schedule {
	s := Faults(seed, rate)
	s.flags("--rekey-interval 1")
	for i, e := range s.events {
		if e.action == "wipe" {
			s.events[i].value = "keys"
		}
	}
	return s
}

// Settlement is Faults with the lab's tour of operations, and with one client that sends three quarters of all transfers, in a lump
// each second. Any eight seeds in a row have each kind of rude client, and none.
func Settlement(seed uint64, rate int) *Schedule {
	s := Faults(seed, rate)
	s.flags(fmt.Sprint("--two-phase ", max(1, rate/50)))
	if rude := rudeness[seed%8]; rude != "" {
		s.flags(fmt.Sprintf("--rude %s --rude-rate %d --rude-depth %d", rude, rate, rate/4))
	}
	s.makeLumpy()
	return s
}

// Overload has one round of faults once a burst has built up a backlog, and another while that clears.
func Overload(seed uint64, rate int) *Schedule {
	s := newSchedule(seed)
	for _, start := range []int{s.between(6000, 8000), s.between(14_000, 17_000)} {
		end, present := start+s.between(3000, 5000), s.Validators
		s.changeCommittee(start + s.between(-400, 1500))
		victims := sample(s.rng, present, 2)
		s.add(s.between(start, start+2000), "kill", victims[:1], "")
		s.add(s.between(start, start+2000), "pause", []int{choose(s.rng, victims[1], leader)}, "")
		s.endRound(start, end, present)
	}
	s.drawBurst(rate)
	return s
}

// Leaders has two of seven lie as leaders, and object to everyone else so that their turns come soon. Meanwhile whoever leads is
// killed, paused and cut off. One liar censors, and the other holds back the time or the commits.
func Leaders(seed uint64, rate int) *Schedule {
	s := &Schedule{Seed: seed, rng: rand.New(rand.NewPCG(seed, 3)), LiarsLead: true, accounts: 20_000,
		Validators: []int{0, 1, 2, 3, 4, 5, 6}, stakes: slices.Repeat([]int{1000}, 7)}
	s.flags("", "--round-trip-ms 20", "--round-trip-ms 80")
	s.Liars = sample(s.rng, s.Validators, 2)
	objections := sample(s.rng, []string{"object", "hide-objection"}, 2)
	for i, lie := range []string{"censor", []string{"slow-commit", "backdate"}[seed%2]} {
		for _, lie := range []string{lie, objections[i]} {
			s.Lies = append(s.Lies, lie)
			s.add(0, "lie", s.Liars[i:i+1], lie)
		}
	}
	for i, fault := range sample(s.rng, []string{"kill", "pause", "isolate"}, 3) {
		start := 9000*i + s.between(5000, 7000)
		s.add(start, fault, []int{leader}, "")
		s.endRound(start, start+2000, s.Validators)
	}
	s.add(s.between(10_000, 13_000), "close-epoch", nil, "")
	s.addLastCloses()
	s.drawSteadyLoad(rate)
	return s
}

func choose[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }

func sample[T any](rng *rand.Rand, from []T, count int) (some []T) {
	for _, i := range rng.Perm(len(from))[:count] {
		some = append(some, from[i])
	}
	return some
}

func (s *Schedule) between(least, most int) int { return least + s.rng.IntN(most-least+1) }

// flags adds one of the options.
func (s *Schedule) flags(options ...string) {
	s.Flags = append(s.Flags, strings.Fields(choose(s.rng, options...))...)
}

func (s *Schedule) add(atMs int, action string, validators []int, value any) {
	s.events = append(s.events, event{atMs, action, validators, value})
	slices.SortStableFunc(s.events, func(a, b event) int { return cmp.Compare(a.atMs, b.atMs) })
}

// newSchedule draws the network. Closes follow the load, so that every change of committee is due by the end.
func newSchedule(seed uint64) *Schedule {
	s := &Schedule{Seed: seed, rng: rand.New(rand.NewPCG(seed, 3))}
	for founder := range choose(s.rng, 4, 5, 7, 7, 8) {
		s.Validators, s.stakes = append(s.Validators, founder), append(s.stakes, s.between(900, 1200))
	}
	s.least, s.accounts = slices.Clone(s.stakes), choose(s.rng, hotAccounts, 20_000, 1_000_000)
	s.flags("", "", "--round-trip-ms 20", "--round-trip-ms 80")
	s.flags("", "", "--epoch-length 5")
	s.flags("", "--segment-kib 512", "--segment-kib 512 --keep-segments 2")
	s.flags("", "--tune direct_bytes=4096")
	s.flags("", "--tune copy.far_entries=3000")
	s.flags("", `--tune confirm="always"`)
	s.flags("", "--cache-mib 4") // an eighth of a million accounts, whose writes are then deferred
	if s.suspects = sample(s.rng, s.Validators, 2); len(s.stakes) < 7 || s.rng.Float64() >= 0.6 || !s.suspectsAreFew(s.stakes) {
		s.suspects = s.suspects[:1]
	}
	s.addLastCloses()
	return s
}

func (s *Schedule) addLastCloses() {
	for i := range lastCloses {
		s.add(LoadMs+i*lastCloseMs, "close-epoch", nil, "")
	}
	s.add(LoadMs+lastCloses*lastCloseMs, "heal", nil, "")
}

func (s *Schedule) suspectsAreFew(stakes []int) bool {
	total, theirs := 0, 0
	for founder, stake := range stakes {
		if total += stake; slices.Contains(s.suspects, founder) {
			theirs += stake
		}
	}
	return 3*theirs < total
}

func (s *Schedule) drawLies() {
	for _, suspect := range s.suspects {
		if s.rng.Float64() < 0.45 {
			s.Liars = append(s.Liars, suspect)
			for _, lie := range sample(s.rng, lies, s.between(1, 3)) {
				s.Lies = append(s.Lies, lie)
				s.add(s.rng.IntN(LoadMs/2), "lie", []int{suspect}, lie)
			}
		}
	}
}

func (s *Schedule) drawRounds() {
	s.add(500, "backup", s.suspects, "")
	for start := 1500; ; {
		end, present := start+s.between(600, 5000), s.Validators
		if end >= LoadMs-1500 {
			return
		}
		if s.rng.Float64() < 0.6 {
			s.changeCommittee(start + s.between(-400, 300))
		}
		faults := sample(s.rng, []string{"kill", "kill", "pause", "isolate", "lose", "lose"}, s.between(1, 3))
		slices.Sort(faults)
		for _, fault := range slices.Compact(faults) {
			at, victims := s.between(start, (start+end)/2), sample(s.rng, present, choose(s.rng, 1, 1, 2, len(present)/2, len(present)))
			switch fault {
			case "lose":
				s.loseDisks(at, end)
			case "isolate":
				s.add(at, fault, victims[:min(len(victims), len(present)-1)], "")
			default:
				s.add(at, fault, victims, "")
			}
		}
		s.endRound(start, end, present)
		start = end + s.between(1500, 4000)
	}
}

// endRound has everybody up again, whatever overlapped.
func (s *Schedule) endRound(start, end int, present []int) {
	s.Rounds = append(s.Rounds, [2]int{start, end})
	s.add(end, "heal", nil, "")
	s.add(end, "resume", present, "")
	s.add(end, "start", present, "")
}

func (s *Schedule) loseDisks(at, end int) {
	victims := sample(s.rng, s.suspects, s.between(1, len(s.suspects)))
	s.add(at, "kill", victims, "")
	s.add(at, choose(s.rng, "wipe", "restore"), victims, choose(s.rng, "", "", "keys"))
	s.add(s.between(at, end), "start", victims, "")
}

func (s *Schedule) changeCommittee(at int) {
	if newcomer := len(s.Validators); newcomer < len(s.stakes)+2 && s.rng.Float64() < 0.6 {
		s.Validators = append(s.Validators, newcomer)
		s.add(at-800, "join", []int{newcomer}, s.between(900, 1500))
	}
	member, stake, least := s.rng.IntN(len(s.stakes)), choose(s.rng, 0, 0, 600, 1800), slices.Clone(s.least)
	least[member] = min(stake, least[member])
	if !slices.Contains(s.suspects, member) && !slices.Contains(s.changed, member) && s.suspectsAreFew(least) {
		if s.least, s.changed = least, append(s.changed, member); stake == 0 {
			s.add(at-300, "leave", []int{member}, "")
		} else {
			s.add(at-300, "stake", []int{member}, stake)
		}
	}
	s.add(at, "close-epoch", nil, "")
}
