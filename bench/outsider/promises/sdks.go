package promises

import (
	"context"
	"crypto/sha512"
	"embed"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"outsider/api"
	"outsider/cluster"
	"outsider/power"
	"outsider/proof"
)

//go:embed workers
var workers embed.FS

// The three SDKs pay as one client, from one account.
const (
	user        = treasurers + 1
	userAccount = treasuries + 1
)

func referenceOf(name string) [16]byte {
	digest := sha512.Sum512([]byte(name))
	return [16]byte(digest[:])
}

// users are the three programs. They share one folder, with its outbox and its trust file, on a disk that can lose its power.
type users struct {
	s         *script
	folder    string
	nodes     []*cluster.Node // their endpoints
	follows   bool            // the command goes by its profile. With endpoints among its flags, it would ask no other node
	programs  []*program
	power     sync.RWMutex // held to start a call, and alone to cut the power
	processes sync.WaitGroup
	marks     sync.Map // by account
}

func sdkGenesis(rng *rand.Rand) cluster.Genesis {
	g := newGenesis(time.Duration(3+rng.IntN(3))*time.Second, 1000, 100, 100, 100, 100)
	for i := range g.Settings {
		g.Settings[i].Statements = i > 0 // docs/pay/paying.md: name three
	}
	return g
}

// needSDKs is for a script that the command alone would not do for.
func (s *script) needSDKs() {
	if s.python == "" || s.jars == "" {
		cluster.Must(fmt.Errorf("%s needs -python and -jars", s.r.Script))
	}
}

// newUsers has the command, and each SDK that the flags name.
func (s *script) newUsers(folder string, nodes []*cluster.Node) *users {
	u := &users{s: s, folder: s.n.Path(folder), nodes: nodes}
	cluster.Must(os.Mkdir(u.folder, 0o700))
	cluster.Must(os.CopyFS(u.folder+".code", workers))
	cluster.Must(os.WriteFile(s.n.Path("payer.key"), fmt.Appendf(nil, "%x", s.n.Clients[user].Key.Seed()), 0o600))
	u.writeProfile(s.n.Nodes[0].Endpoint.URL)
	commands := map[string][]string{"the command": nil}
	if s.python != "" {
		commands["Python"] = []string{s.python, u.folder + ".code/workers/worker.py"}
	}
	if s.jars != "" {
		jars, _ := filepath.Abs(filepath.Join(s.jars, "*"))
		if out, err := exec.Command("javac", "-cp", jars, u.folder+".code/workers/Worker.java").CombinedOutput(); err != nil {
			cluster.Must(fmt.Errorf("javac, with -jars %q: %w: %s", s.jars, err, out))
		}
		commands["Java"] = []string{"java", "-Xmx512m", "-XX:+UseSerialGC", "-cp", jars + ":" + u.folder + ".code/workers", "Worker"}
	}
	s.keep(func() { s.r.Programs = slices.Sorted(maps.Keys(commands)) })
	for name, worker := range commands {
		u.programs = append(u.programs, &program{users: u, name: name, worker: worker, running: map[*exec.Cmd]bool{}, calls: map[string]chan Result{}})
	}
	return u
}

func (u *users) writeProfile(endpoints ...string) {
	list, _ := json.Marshal(endpoints)
	cluster.Must(os.WriteFile(filepath.Join(u.folder, "epochal.toml"), fmt.Appendf(nil,
		"endpoints = %s\ndigest = \"%x\"\ntoken_file = \"../api.token\"\nca_file = \"../api.pem\"\nclient = %d\nkey = \"../payer.key\"\n",
		list, u.s.n.Digest, user), 0o600))
}

func (u *users) any() *program { return u.programs[rand.IntN(len(u.programs))] }

// pay sees one payment through, as docs/pay/paying.md says. Under a key, any program may take over from another, or run beside it.
func (u *users) pay(p *program, name string) {
	r := report{Method: "pay", Name: name, Account: userAccount, Other: rand.Uint64N(largeAccount), Amount: 1 + rand.Uint64N(20)}
	if r.Keyless = p.worker == nil && rand.IntN(3) == 0; !r.Keyless && rand.IntN(4) == 0 {
		r.Name += twice
		var both sync.WaitGroup
		defer both.Wait()
		twin := r
		both.Go(func() { u.any().call(twin) })
	}
	for u.s.waiting.Err() == nil {
		switch last := p.call(r); {
		case r.Keyless && last.Error == unknown && last.File != "":
			r.File = last.File
		case r.Keyless, last.Error == failed, last.Error == unexpected:
			return
		case last.Error == unknown, last.Error == killed, rand.IntN(4) == 0: // at times, again though it is final
			p = u.any()
		default:
			return
		}
	}
}

// twice ends the key of a payment that two programs begin at once.
const twice = "-twice"

// read makes one read of a drawn kind. A statement goes on from the mark of the last, whichever program made that.
func (u *users) read(p *program) {
	const quiet = payers / 2 // the first of those with short statements
	r := report{Method: []string{"balance", "balance", "statement", "feed", "log"}[rand.IntN(5)], Account: userAccount}
	if rand.IntN(2) == 0 {
		r.Account = (quiet + rand.Uint64N(2)) * accountsEach
	}
	switch seen := u.s.followed.Load(); r.Method {
	case "statement":
		mark, _ := u.marks.LoadOrStore(r.Account, "0:0:0")
		r.Name = mark.(string)
	case "feed":
		r.Account = []uint64{user, quiet, quiet + 1}[rand.IntN(3)]
		fallthrough
	case "log":
		r.Other = 1 + seen - rand.Uint64N(min(seen, 400)+1)
	}
	if got := p.call(r); got.Mark != "" {
		u.marks.Store(r.Account, got.Mark)
	}
}

// rival takes the user's next sequence, with a void or a payment, just as an SDK may have signed for it. Its calls are not recorded, since they are not the first.
func (u *users) rival() {
	c, signer := api.NewClient(user, u.s.n.Endpoints(), u.s.trust, nil), u.s.n.Clients[user]
	for ; u.s.acting.Err() == nil; time.Sleep(rand.N(800 * time.Millisecond)) {
		ctx, cancel := context.WithTimeout(u.s.acting, time.Second)
		node, body := rand.IntN(len(c.Conns)), proof.Body{Op: proof.OpVoid}
		if rand.IntN(2) == 0 {
			body = proof.Pay(proof.Transfer{From: userAccount, Amount: 1})
		}
		if hint := c.Ask(ctx, node, "get_sequence", api.Question{Sender: signer.Sender.String()}); hint.Answered() {
			c.Ask(ctx, node, "submit", api.Question{Request: signer.Sign(hint.Answer.Next, body)})
		}
		cancel()
	}
}

func (u *users) killAll() {
	for _, p := range u.programs {
		p.kill()
	}
	u.processes.Wait()
}

// keepBusy has each program pay on three threads and read on two, for as long as the load lasts.
func (u *users) keepBusy(using *sync.WaitGroup) {
	for i, p := range u.programs {
		for thread := range 5 {
			using.Go(func() {
				for n := 0; u.s.acting.Err() == nil; n++ {
					if time.Sleep(rand.N(400 * time.Millisecond)); thread < 3 {
						u.pay(p, fmt.Sprintf("invoice-%d-%d-%d", i, thread, n))
					} else {
						u.read(p)
					}
				}
			})
		}
	}
}

// sdks has the three SDKs pay and read while nodes are killed, paused, cut off and set back. They are killed too, and their machine loses its power.
func (s *script) sdks() {
	s.needSDKs()
	u := s.newUsers("users", s.n.Nodes)
	machine := cluster.PowerOn(u.folder)
	var using sync.WaitGroup
	u.keepBusy(&using)
	using.Go(u.rival)
	using.Go(func() {
		for time.Sleep(10 * time.Second); s.acting.Err() == nil; time.Sleep(rand.N(12 * time.Second)) {
			if p := u.any(); rand.IntN(4) > 0 {
				s.say("%s is killed", p.name)
				p.kill()
				continue
			}
			u.power.Lock()
			_, lost := cluster.PowerOff([]*cluster.Disk{machine}, []power.Loss{power.All, power.Torn}[rand.IntN(2)], u.killAll)
			s.say("the SDKs' machine loses its power, and %d sectors and names", lost)
			machine = cluster.PowerOn(u.folder)
			u.power.Unlock()
		}
	})
	s.work.Go(func() {
		defer context.AfterFunc(s.waiting, func() { u.power.Lock(); u.killAll(); u.power.Unlock() })()
		using.Wait()
		cluster.PowerOff([]*cluster.Disk{machine}, power.Nothing, u.killAll)
	})
	s.keepFirstHomes()
	var steps []func()
	for range s.rounds {
		steps = append(steps, s.killLeader, s.pauseMinority, s.bareQuorum, s.loseQuorum, s.killAll, s.restartInTurn, s.cutOff, s.cutOff, s.cutOneWay, s.split,
			s.flakyLinks, func() { s.comeBack(disk{old: "data statements"}) }, func() { s.comeBack(disk{empty: "data statements"}) })
	}
	s.rng.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	s.steps(steps...)
}
