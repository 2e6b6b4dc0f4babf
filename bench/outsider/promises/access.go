package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"outsider/api"
	"outsider/cluster"
	"outsider/proof"
)

// commandSequence is one for the command to sign with, far above those that the script uses itself.
const commandSequence = 100_000

// removedMember gives member 4 an observer, a credential on the ledger, and one in every config. Once it is removed, the credentials must fail at every
// node, on open connections too, and through a restart with or without data. Its nodes must get no more of the log. A new ceiling must give all that back.
func (s *script) removedMember() {
	others, removed, observer := s.n.Nodes[:4], s.n.Nodes[4], s.n.Nodes[5]
	key, possession := observer.Apply("observer:4")
	s.do(s.n.Operators[4], proof.Body{Op: proof.OpAddObserver, Key: key, Proof: possession})
	observer.Join(s.committee().Digest)
	admitted := s.credentialsOf(4, others)
	follows := func(n *cluster.Node, within time.Duration) bool {
		next := others[0].Status().Position + 1
		return cluster.Await(within, func() bool { return n.Status().Position > next })
	}
	hasAccess := func() bool {
		return cluster.Await(recovery, func() bool { return len(admitted()) == 2*len(others) }) && follows(removed, recovery) && follows(observer, recovery)
	}
	if !hasAccess() {
		cluster.Must(errors.New("member 4 had no access to lose"))
	}
	refusedFor := func(period time.Duration) {
		for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if places := admitted(); len(places) > 0 {
				s.note("access after a removal", places)
				return
			}
		}
	}
	cluster.Kill(removed)
	for range absencesToRemove {
		s.expectSeats("with member 4 down", 0, 1, 2, 3, 4)
	}
	s.move(proof.Motion{Kind: proof.Remove, Member: 4})
	s.expectSeats("with member 4 removed", 0, 1, 2, 3)
	cluster.Start(removed)
	time.Sleep(3 * time.Second)
	refusedFor(10 * time.Second)
	for _, n := range []*cluster.Node{removed, observer} {
		if !cluster.Await(recovery, func() bool { return !follows(n, 5*time.Second) }) {
			s.note("access after a removal", fmt.Sprintf("its node %d still follows the log", n.Number))
		}
	}
	for _, lost := range [][]string{nil, {"data"}} {
		mended := s.impair(others[1])
		cluster.Kill(others[1])
		others[1].Wipe(lost...)
		cluster.Start(others[1])
		refusedFor(5 * time.Second)
		cluster.Must(cluster.AwaitVoting(recovery, others[1]))
		mended()
	}
	if s.move(proof.Motion{Kind: proof.SetCeiling, Member: 4, Number: 100}); !hasAccess() {
		s.note("no recovery", fmt.Sprint("a new ceiling did not give member 4 all its access back: ", admitted()))
	}
}

// credentialsOf gives a member one of each kind, and a connection for each to each node. Its result asks for the log on all, and lists those that were let in.
func (s *script) credentialsOf(member int, nodes []*cluster.Node) (admitted func() []string) {
	s.n.Run("credential", "listed", "--out", "listed.token")
	s.n.Run(s.as(s.n.Operators[member], "member", "add-credential", "listed.token", "--read-all", "--sequence", commandSequence)...)
	digest := s.n.Run("credential", "configured", "--out", "configured.token")["digest"]
	conns := map[string]*api.Conn{}
	for _, n := range nodes {
		s.n.Run("credential", "configured", "--own", "--read-all", "--digest", digest, "--home", n.Home)
		s.n.Run("credential", "configured", "--member", member, "--home", n.Home)
		for _, file := range []string{"listed.token", "configured.token"} {
			e := n.Endpoint
			e.Token = n.Token(file)
			conns[fmt.Sprint(file, " at ", n)] = api.Dial(e)
		}
	}
	return func() (places []string) {
		for place, c := range conns {
			if a, err := c.Call(context.Background(), api.Patience, "get_log", api.Question{From: 1, Limit: 1}); err == nil && a.Problem == nil {
				places = append(places, place)
			}
		}
		return places
	}
}

// newEndpoints replaces and erases all four founders, one after another. The command, whose profile names only them, pays after each step.
// A profile that differs only in `follow_committee = false` must fail in the end, or the script would show nothing.
func (s *script) newEndpoints() {
	founders, newcomers := s.founders(), s.n.Nodes[len(s.founders()):]
	s.n.WriteProfile(founders...)
	following, fixed := s.newProfile("following", ""), s.newProfile("fixed", "follow_committee = false\n")
	pay := func(profile string) error {
		_, err := s.n.Try(s.as(s.n.Clients[user], "transfer", "--from", userAccount, "--to", treasuries, "--amount", "1minor", "--profile", profile)...)
		if exit, is := errors.AsType[*exec.ExitError](err); is && exit.ExitCode() == 3 {
			return nil // a receipt, from while a bank was frozen
		}
		return err
	}
	mustPay := func() {
		if err := pay(following); err != nil {
			s.note("committee not followed", err)
		}
	}
	for _, n := range founders {
		s.listEndpoint(n)
	}
	cluster.Must(errors.Join(pay(following), pay(fixed)))
	for i, leaver := range founders {
		var askForSeat func()
		s.steps(func() { askForSeat = s.admit(newcomers[i]) }, func() {
			s.listEndpoint(newcomers[i])
			askForSeat()
			s.do(s.n.Operators[i], proof.Body{Op: proof.OpLeave})
			s.expectSeats(fmt.Sprintf("with member %d replaced", i), i+1, i+2, i+3, i+4)
			mustPay()
			s.switchOff(leaver)
			s.n.WriteProfile(s.n.Running()...)
		}, mustPay)
	}
	if pay(fixed) == nil {
		s.note("committee not followed", "a profile that may not follow it paid, though all its endpoints are gone")
	}
}

func (s *script) listEndpoint(n *cluster.Node) {
	s.n.Run(s.as(s.n.Operators[n.Number], "validator", "set-endpoints", n.Endpoint.URL, "--certificates", "api.pem", "--sequence", commandSequence)...)
}

// newProfile copies the present one to a folder of its own.
func (s *script) newProfile(folder, more string) (path string) {
	text, err := os.ReadFile(s.n.Path("epochal.toml"))
	cluster.Must(errors.Join(err, os.Mkdir(s.n.Path(folder), 0o700)))
	path = filepath.Join(s.n.Path(folder), "epochal.toml")
	cluster.Must(os.WriteFile(path, slices.Concat(bytes.ReplaceAll(text, []byte(`"api.`), []byte(`"../api.`)), []byte(more)), 0o600))
	return path
}
