package cluster

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"

	"outsider/power"
)

// Disk is a folder on a file system that can lose its power.
type Disk struct {
	folder  string
	process *exec.Cmd
	in      io.WriteCloser
	out     *bufio.Reader
}

// PowerOn puts a folder on such a file system. Nothing may be using it. The file system goes when this program does.
func PowerOn(folder string) *Disk {
	self, err := os.Executable()
	Must(err)
	d := &Disk{folder: folder, process: exec.Command(self, "disk", folder)}
	d.in, err = d.process.StdinPipe()
	Must(err)
	out, err := d.process.StdoutPipe()
	Must(err)
	d.out, d.process.Stderr = bufio.NewReader(out), os.Stderr
	Must(d.process.Start())
	d.hear(new(string))
	return d
}

func (d *Disk) hear(values ...any) {
	if _, err := fmt.Fscanln(d.out, values...); err != nil {
		Must(fmt.Errorf("the disk of %s: %w", d.folder, err))
	}
}

// FailReads makes the reads of files with these extensions fail, and all others work. It counts the reads that have failed so far.
func FailReads(disks []*Disk, extensions ...string) (failed int) {
	for _, d := range disks {
		var count int
		fmt.Fprintln(d.in, power.Unreadable, strings.Join(extensions, " "))
		d.hear(&count)
		failed += count
	}
	return failed
}

// PowerOff lets no more syncs end, and has all that use the disks killed. Each folder is then an ordinary one, which holds
// what survived. It counts the syncs that were made, and the sectors and names that were lost.
func PowerOff(disks []*Disk, loss power.Loss, kill func()) (syncs, lost int) {
	for _, d := range disks {
		fmt.Fprintln(d.in)
	}
	for _, d := range disks {
		d.hear(new(string))
	}
	kill()
	var all sync.WaitGroup
	for _, d := range disks {
		fmt.Fprintln(d.in, loss)
	}
	for _, d := range disks {
		var s, l int
		d.hear(&s, &l)
		syncs, lost = syncs+s, lost+l
		all.Go(func() { Must(d.process.Wait()) })
	}
	all.Wait()
	return syncs, lost
}
