package cluster

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"outsider/proof"
)

// cosignerAddress has the node's own port, at a second loopback address that stands for the second machine.
func (n *Node) cosignerAddress() string {
	return strings.Replace(n.Address, "127.0.0.1", "127.0.1.1", 1)
}

// newCosigner names the node's cosigner, whose folder is beside the home, so that no copy of the home includes it.
func (n *Node) newCosigner() *Node {
	n.Cosigner = &Node{network: n.network, Number: n.Number, Home: n.network.Path(fmt.Sprint("cosigner", n.Number)),
		Address: n.cosignerAddress(), isCosigner: true}
	return n.Cosigner
}

// setUpCosigner follows "Set up a cosigner", and gives the flags that pair a home with it.
func (n *Node) setUpCosigner() (flags []any) {
	n.newCosigner()
	return n.initCosigner()
}

// ReplaceCosigner follows "A cosigner's disk is lost", up to the start of the node. The node may be running.
func (n *Node) ReplaceCosigner() {
	Kill(n.Cosigner)
	Must(os.RemoveAll(n.Cosigner.Home))
	Must(os.RemoveAll(n.Cosigner.Home + ".pairing"))
	n.Cosigner.Disk = "a new folder"
	flags := n.initCosigner()
	Stop(n)
	n.network.Run(append([]any{"cosigner", "pair", "--home", n.Home, "--replace"}, flags...)...)
	n.Disk = "its own disk and a new cosigner"
}

func (n *Node) initCosigner() (flags []any) {
	c := n.Cosigner
	pairing := c.Home + ".pairing"
	n.network.Run("cosigner", "init", "--home", c.Home, "--address", c.Address, "--listen", c.Address, "--out", pairing)
	Start(c)
	listens := func() bool {
		conn, err := net.Dial("tcp", c.Address)
		return err == nil && conn.Close() == nil
	}
	if !Await(time.Minute, func() bool { return c.Crashed() || listens() }) || c.Crashed() {
		Must(fmt.Errorf("%v did not start: %s", c, c.LastWords()))
	}
	return []any{"--cosigner", pairing, "--cosigner-shares-machine"}
}

// copyCosigner gives a twin a running copy of the other's cosigner. It is moved as "The cosigner is down" says, but the original stays.
func (n *Node) copyCosigner(of *Node) {
	c := n.newCosigner()
	Copy(of.Cosigner.Home, c.Home)
	for _, file := range []string{c.Path("cosigner.toml"), n.Path("cosigner.pairing")} {
		edit(file, func(text []byte) []byte {
			return bytes.ReplaceAll(text, []byte(of.Cosigner.Address), []byte(c.Address))
		})
	}
	c.Disk = fmt.Sprint("a copy of the folder of ", of.Cosigner)
	Start(c)
}

// Cosigners lists those of the nodes that have one.
func Cosigners(nodes ...*Node) (cosigners []*Node) {
	for _, n := range nodes {
		if n.Cosigner != nil && !slices.Contains(cosigners, n.Cosigner) {
			cosigners = append(cosigners, n.Cosigner)
		}
	}
	return cosigners
}

// WithCosigners lists both processes of each validator, for what befalls both machines.
func WithCosigners(nodes ...*Node) []*Node { return slices.Concat(Cosigners(nodes...), nodes) }

// Erase switches off both machines of a validator, and deletes all that they stored.
func (n *Node) Erase() {
	Kill(WithCosigners(n)...)
	n.Wipe("data", "keys", "statements")
	Must(os.RemoveAll(n.Cosigner.Home))
}

// Naming is the request by which the node's operator names its cosigner.
func (n *Node) Naming() proof.Body {
	node, _ := n.network.keygen(n.Path("node.key"), "--show")
	cosigner, _ := n.network.keygen(n.Cosigner.Path("cosigner.key"), "--show")
	return proof.Body{Op: proof.OpNameCosigner, Key: node, Cosigner: cosigner}
}
