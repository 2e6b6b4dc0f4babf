package cluster

import (
	"fmt"
	"os"
	"time"

	"outsider/proof"
)

// KeyFile writes a signer's secret where the command can read it.
func (n *Network) KeyFile(s proof.Signer) string {
	file := n.Path(public(s) + ".key")
	Must(os.WriteFile(file, fmt.Appendf(nil, "%x", s.Key.Seed()), 0o600))
	return file
}

func (n *Node) papers() string { return n.Home + ".papers" }

// StandBy follows "Prepare a standby" in docs/operate/second-site.md, and gives the reason if the last step's check does not pass in time.
func (n *Node) StandBy(first *Node, limit time.Duration, nameCosigner func()) (err error) {
	network, file, invitation := n.network, n.Home+".json", n.Home+".invitation"
	made := network.Run(append([]any{"standby", "init", "--home", n.Home, "--member", first.Number, "--address", n.Address, "--out", file,
		"--peer-listen", n.listen, "--api-listen", n.apiAddress(), "--tls-certificate", "api.pem", "--tls-key", "api.key"}, n.setUpCosigner()...)...)
	n.configure()
	network.Run("standby", "sign", file, "--digest", made["digest"], "--key", network.KeyFile(network.Operators[first.Number]),
		"--network", fmt.Sprintf("%x", network.ID), "--out", n.papers())
	// The home's profile has never been used, and the other banks in it may all have moved since.
	network.Run("standby", "admit", n.papers(), "--home", first.Home, "--endpoint", first.Endpoint.URL, "--out", invitation)
	nameCosigner()
	n.Disk = "a new home"
	n.start("join", invitation, "--home", n.Home)
	Await(limit, func() bool {
		_, err = network.Try("standby", "check", n.papers(), "--home", n.Home)
		return err == nil
	})
	return err
}

// Promote runs the command that moves the seat to this standby, and kills it if it takes longer.
func (n *Node) Promote(limit time.Duration) error {
	_, err := n.network.TryFor(limit, "standby", "promote", n.papers(), "--home", n.Home)
	return err
}
