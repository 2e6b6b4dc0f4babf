// Package power is a FUSE file system that can lose its power. It keeps only what POSIX promises: a file's
// bytes once the file has been synced, and a name once its folder has.
package power

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const sector = 512

// content is a file's bytes. A sector is never changed in place, so two contents may share it.
type content struct {
	size    int64
	sectors map[int64]*[sector]byte
}

func (c *content) resize(size int64) {
	if size < c.size {
		c.write(size, make([]byte, -size&(sector-1)))
		maps.DeleteFunc(c.sectors, func(i int64, _ *[sector]byte) bool { return i*sector >= size })
	}
	c.size = size
}

func (c *content) write(at int64, data []byte) {
	for len(data) > 0 {
		fresh := new([sector]byte)
		if old := c.sectors[at/sector]; old != nil {
			*fresh = *old
		}
		n := copy(fresh[at%sector:], data)
		c.sectors[at/sector], at, data = fresh, at+int64(n), data[n:]
		c.size = max(c.size, at)
	}
}

func (c *content) read(at int64, into []byte) []byte {
	into = into[:max(0, min(int64(len(into)), c.size-at))]
	for rest := into; len(rest) > 0; {
		s := c.sectors[at/sector]
		if s == nil {
			s = new([sector]byte)
		}
		n := copy(rest, s[at%sector:])
		at, rest = at+int64(n), rest[n:]
	}
	return into
}

// change is one that is not yet synced. It is applied to what survives.
type change struct {
	number uint64
	apply  func()
}

// link is a name that survives, with the number of the change that made it so. It has no node if the name was removed.
type link struct {
	node   *node
	number uint64
}

// machine is the state of one mount.
type machine struct {
	sync.Mutex
	changes uint64
	syncs   int
	off     atomic.Bool
	lying   bool // a sync does nothing

	unreadable  []string // extensions
	failedReads int
}

// node is a file or a folder.
type node struct {
	fs.Inode
	m          *machine
	mode       uint32
	modified   time.Time
	live, safe content
	names      map[string]link // those that survive; fs.Inode has the live ones
	pending    []change
}

func (n *node) add(ctx context.Context, mode uint32) *node {
	child := &node{m: n.m, mode: mode & 0o7777, modified: time.Now(), names: map[string]link{},
		live: content{sectors: map[int64]*[sector]byte{}}, safe: content{sectors: map[int64]*[sector]byte{}}}
	n.NewPersistentInode(ctx, child, fs.StableAttr{Mode: mode & syscall.S_IFMT})
	return child
}

func (n *node) put(apply func()) {
	n.m.changes++
	n.pending, n.modified = append(n.pending, change{n.m.changes, apply}), time.Now()
}

// name notes a change of names in this folder. A rename is atomic, and so survives whole when either of its folders is synced.
func (n *node) name(name string, target *node, from *node, old string) {
	n.m.Lock()
	defer n.m.Unlock()
	number := n.m.changes + 1
	apply := func() {
		if from != nil && from.names[old].number < number {
			from.names[old] = link{nil, number}
		}
		if n.names[name].number < number {
			n.names[name] = link{target, number}
		}
	}
	if n.put(apply); from != nil && from != n {
		from.put(apply)
	}
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.m.Lock()
	defer n.m.Unlock()
	out.Attr = n.attr()
	return 0
}

func (n *node) attr() fuse.Attr {
	a := fuse.Attr{Mode: n.mode, Size: uint64(n.live.size), Blocks: uint64(len(n.live.sectors)), Blksize: 4096, Nlink: 1,
		Owner: fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}}
	a.SetTimes(&n.modified, &n.modified, &n.modified)
	return a
}

func (n *node) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	n.m.Lock()
	defer n.m.Unlock()
	if size, ok := in.GetSize(); ok {
		n.resize(int64(size))
	}
	if mode, ok := in.GetMode(); ok {
		n.mode = mode & 0o7777
	}
	out.Attr = n.attr()
	return 0
}

func (n *node) resize(size int64) {
	n.live.resize(size)
	n.put(func() { n.safe.resize(size) })
}

func (n *node) Allocate(_ context.Context, _ fs.FileHandle, at, size uint64, mode uint32) syscall.Errno {
	if mode != 0 {
		return syscall.EOPNOTSUPP
	}
	n.m.Lock()
	defer n.m.Unlock()
	n.resize(max(n.live.size, int64(at+size)))
	return 0
}

func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	*out = fuse.StatfsOut{Blocks: 1 << 26, Bfree: 1 << 25, Bavail: 1 << 25, Bsize: 4096, Frsize: 4096, NameLen: 255}
	return 0
}

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_KEEP_CACHE, 0
}

func (n *node) Read(_ context.Context, _ fs.FileHandle, into []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	n.m.Lock()
	defer n.m.Unlock()
	if name, _ := n.Parent(); slices.Contains(n.m.unreadable, filepath.Ext(name)) {
		n.m.failedReads++
		return nil, syscall.EIO
	}
	return fuse.ReadResultData(n.live.read(at, into)), 0
}

// Write makes a change of each sector, so that a write can be torn.
func (n *node) Write(_ context.Context, _ fs.FileHandle, data []byte, at int64) (uint32, syscall.Errno) {
	n.m.Lock()
	defer n.m.Unlock()
	n.live.write(at, data)
	for i := at / sector; i*sector < at+int64(len(data)); i++ {
		written, size := n.live.sectors[i], min(n.live.size, (i+1)*sector)
		n.put(func() { n.safe.sectors[i], n.safe.size = written, max(n.safe.size, size) })
	}
	return uint32(len(data)), 0
}

// Fsync takes a moment, and covers only what was done before it began. Once the power is going, it never ends.
func (n *node) Fsync(ctx context.Context, _ fs.FileHandle, _ uint32) syscall.Errno {
	n.m.Lock()
	last := n.m.changes
	n.m.Unlock()
	if time.Sleep(rand.N(4 * time.Millisecond)); n.m.off.Load() {
		<-ctx.Done()
		return syscall.EINTR
	}
	n.m.Lock()
	defer n.m.Unlock()
	done := 0
	for ; !n.m.lying && done < len(n.pending) && n.pending[done].number <= last; done++ {
		n.pending[done].apply()
	}
	n.pending = slices.Delete(n.pending, 0, done)
	n.m.syncs++
	return 0
}

func (n *node) make(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) *fs.Inode {
	child := n.add(ctx, mode)
	n.name(name, child, nil, "")
	out.Attr = child.attr()
	return &child.Inode
}

func (n *node) Create(ctx context.Context, name string, _, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	return n.make(ctx, name, mode|syscall.S_IFREG, out), nil, fuse.FOPEN_KEEP_CACHE, 0
}

func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.make(ctx, name, mode|syscall.S_IFDIR, out), 0
}

func (n *node) Link(_ context.Context, target fs.InodeEmbedder, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	n.name(name, target.(*node), nil, "")
	n.m.Lock()
	defer n.m.Unlock()
	out.Attr = target.(*node).attr()
	return target.EmbeddedInode(), 0
}

func (n *node) Unlink(_ context.Context, name string) syscall.Errno {
	n.name(name, nil, nil, "")
	return 0
}

func (n *node) full(name string) bool {
	child := n.GetChild(name)
	return child != nil && len(child.Children()) > 0
}

func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno {
	if n.full(name) {
		return syscall.ENOTEMPTY
	}
	return n.Unlink(ctx, name)
}

func (n *node) Rename(_ context.Context, old string, folder fs.InodeEmbedder, name string, flags uint32) syscall.Errno {
	switch to := folder.(*node); {
	case flags&fs.RENAME_EXCHANGE != 0:
		return syscall.EINVAL
	case to.full(name):
		return syscall.ENOTEMPTY
	default:
		to.name(name, n.GetChild(old).Operations().(*node), n, old)
		return 0
	}
}
