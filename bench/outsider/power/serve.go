package power

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Loss is what becomes of all that was not synced.
type Loss string

// The kinds of loss.
const (
	All     Loss = "all"
	Torn    Loss = "torn" // each file keeps a drawn part of its sectors, and each folder its first few changes
	Nothing Loss = "nothing"
)

// Unreadable begins a line that Serve takes while the power is on. The rest lists the extensions of the files whose reads are to fail.
const Unreadable = "unreadable"

// Serve mounts over a folder a file system that has its contents, and takes two lines from its input. The first stops
// all syncs. The second is a Loss, after which the folder itself gets what survives. It is a process of its own, since one that serves its own calls can deadlock.
func Serve(folder string) error {
	root := &node{m: &machine{lying: os.Getenv("OUTSIDER_LYING_DISK") != ""}, mode: 0o700, names: map[string]link{}}
	signal.Ignore(syscall.SIGPIPE, syscall.SIGINT, syscall.SIGTERM) // it ends with its input, and must unmount first
	var loaded error
	timeout := time.Second
	tree := fs.NewNodeFS(root, &fs.Options{EntryTimeout: &timeout, AttrTimeout: &timeout, RootStableAttr: &fs.StableAttr{Ino: 1},
		OnAdd: func(ctx context.Context) { loaded = root.load(ctx, folder) }})
	if loaded != nil {
		return loaded
	}
	server, err := fuse.NewServer(tree, folder, &fuse.MountOptions{DirectMount: true, FsName: "outsider", DisableXAttrs: true})
	if err != nil {
		return err
	}
	go server.Serve()
	if err := server.WaitMount(); err != nil {
		return err
	}
	in, loss := bufio.NewScanner(os.Stdin), Nothing
	fmt.Println("on")
	for in.Scan() && strings.HasPrefix(in.Text(), Unreadable) {
		root.m.Lock()
		root.m.unreadable = strings.Fields(in.Text())[1:]
		fmt.Println(root.m.failedReads)
		root.m.Unlock()
	}
	root.m.off.Store(true)
	if fmt.Println("off"); in.Scan() {
		loss = Loss(in.Text())
	}
	if syscall.Unmount(folder, syscall.MNT_DETACH) != nil {
		if err := exec.Command("fusermount3", "-uz", folder).Run(); err != nil {
			return err
		}
	}
	root.m.Lock()
	lost := root.lose(loss, map[*node]bool{})
	if err := errors.Join(os.RemoveAll(folder), root.store(folder)); err != nil {
		return err
	}
	fmt.Println(root.m.syncs, lost)
	return nil
}

func (n *node) load(ctx context.Context, folder string) error {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		var stat syscall.Stat_t
		err = errors.Join(err, syscall.Lstat(path, &stat))
		child := n.add(ctx, stat.Mode)
		n.AddChild(entry.Name(), &child.Inode, false)
		if n.names[entry.Name()] = (link{node: child}); entry.IsDir() {
			err = errors.Join(err, child.load(ctx, path))
			continue
		}
		data, failure := os.ReadFile(path)
		child.live.write(0, data)
		child.safe, err = content{child.live.size, maps.Clone(child.live.sectors)}, errors.Join(err, failure)
	}
	return err
}

// lose settles what survives in and under a node, and counts the changes that do not.
func (n *node) lose(loss Loss, visited map[*node]bool) (lost int) {
	if visited[n] {
		return 0
	}
	visited[n] = true
	share := map[Loss]float64{Torn: rand.Float64(), Nothing: 1}[loss]
	for i, c := range n.pending {
		if n.IsDir() && float64(i)+0.5 < share*float64(len(n.pending)) || !n.IsDir() && rand.Float64() < share {
			c.apply()
		} else {
			lost++
		}
	}
	for _, l := range maps.Clone(n.names) {
		if l.node != nil {
			lost += l.node.lose(loss, visited)
		}
	}
	return lost
}

func (n *node) store(path string) error {
	if !n.IsDir() {
		return os.WriteFile(path, n.safe.read(0, make([]byte, n.safe.size)), os.FileMode(n.mode))
	}
	err := os.Mkdir(path, os.FileMode(n.mode))
	for name, l := range n.names {
		if l.node != nil {
			err = errors.Join(err, l.node.store(filepath.Join(path, name)))
		}
	}
	return err
}
