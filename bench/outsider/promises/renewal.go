package promises

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"outsider/cluster"
	"outsider/proof"
)

// renewedTrust misleads two sets of programs with a rival history. One set's trust is renewed while the rival is behind the true
// history, and the other's once it is ahead. Until its own renewal each must go on believing, or the script would show nothing.
func (s *script) renewedTrust() {
	s.needSDKs()
	latest, thieves := s.startRival(), s.n.Nodes[1:4]
	early, late := s.newUsers("early", thieves), s.newUsers("late", thieves)
	early.renewAmidCalls(latest)
	defer s.growRival(latest)()
	late.renewAmidCalls(latest)
	s.r.Reports = nil // which are of the rival history
}

// answers has each program pay, read a balance and read the log, all at once. It gives the calls that did not fail.
func (u *users) answers(key string) (answered []*report) {
	var all sync.WaitGroup
	for i, p := range u.programs {
		for _, method := range []string{"pay", "balance", "log"} {
			all.Go(func() {
				if r := p.call(report{Method: method, Name: fmt.Sprint(key, i), Account: userAccount, Other: 1, Amount: 1}); r.Error == "" {
					u.s.keep(func() { answered = append(answered, r) })
				}
			})
		}
	}
	all.Wait()
	return answered
}

// renewAmidCalls pauses the rival during the renewal, so that calls are in flight, and each answer comes after it.
func (u *users) renewAmidCalls(to *proof.Checkpoint) {
	s := u.s
	defer u.killAll()
	followed, stopFollowing := u.followLog()
	defer stopFollowing()
	if !cluster.Await(recovery, func() bool { return len(u.answers("before")) == 3*len(u.programs) && followed() > 0 }) {
		cluster.Must(errors.New("the rival history did not mislead every program"))
	}
	cluster.Pause(u.nodes...)
	inFlight := make(chan []*report)
	go func() { inFlight <- u.answers("during") }()
	time.Sleep(time.Second)
	renew := s.n.Command("trust", "renew", fmt.Sprintf("%x", to.Digest), "--forget-position")
	renew.Dir = u.folder
	if out, err := renew.CombinedOutput(); err != nil {
		cluster.Must(fmt.Errorf("trust renew: %w: %s", err, out))
	}
	s.say("the trust of programs that believe the rival is renewed")
	// A program may find the true validator in the directory. With that paused, any answer is the rival's.
	cluster.Pause(s.n.Nodes[0])
	defer cluster.Resume(s.n.Nodes[0])
	printed := followed()
	cluster.Resume(u.nodes...)
	for _, answered := range [][]*report{<-inFlight, u.answers("before"), u.answers("after")} {
		for _, r := range answered {
			s.note("believed after a renewal", fmt.Sprintf("%v gave position %d", r, r.shown()))
		}
	}
	if followed() > printed {
		s.note("believed after a renewal", "`epochal log --follow` went on")
	}
}

// followLog starts a command that prints each new entry, and tells how many bytes it has printed.
func (u *users) followLog() (printed func() int64, stop func()) {
	file, err := os.Create(u.folder + ".followed")
	cluster.Must(err)
	c := u.s.n.Command("log", "--from", 1, "--follow", "--json", "--endpoint", u.any().endpoints())
	c.Dir, c.Stdout = u.folder, file
	cluster.Must(c.Start())
	return func() int64 {
		about, err := file.Stat()
		cluster.Must(err)
		return about.Size()
	}, func() { c.Process.Kill(); c.Wait(); file.Close() }
}
