package promises

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"outsider/cluster"
)

// briefScripts have each kind of fault once, at a node, a cosigner, a disk, a liar and an SDK. The longest are first.
var briefScripts = []string{"power-loss", "sdks", "scheme", "leaders", "index", "cosigner-faults", "vouching", "lab-leaders", "lab"}

// Brief runs those a few at a time, and says whether all held.
func Brief(args []string) bool {
	var o options
	f := flag.NewFlagSet("brief", flag.ExitOnError)
	o.Flags(f)
	o.sdkFlags(f)
	seed := f.Uint64("seed", 1, "for every script")
	lanes := f.Int("lanes", 3, "how many scripts run at once. Each takes two or three cores, and 40 ports")
	f.Parse(args)
	self, err := os.Executable()
	cluster.Must(err)
	cluster.Must(os.MkdirAll(o.Work, 0o755))
	waiting := make(chan string, len(briefScripts))
	for _, script := range briefScripts {
		if script == "sdks" && (o.python == "" || o.jars == "") {
			fmt.Println("sdks: NOT RUN, since it needs -python and -jars")
		} else {
			waiting <- script
		}
	}
	close(waiting)
	count := len(waiting)
	var passed atomic.Int32
	var all sync.WaitGroup
	for lane := range *lanes {
		all.Go(func() {
			for script := range waiting {
				flags := []string{"promises", "-script", script, "-epochal", o.Binary, "-work", o.Work, "-node-cores", o.Cores, fmt.Sprint("-keep=", o.Keep),
					"-port", fmt.Sprint(o.Port + 40*lane), "-seed", fmt.Sprint(*seed), "-python", o.python, "-jars", o.jars, "-bulk", "240000"}
				out, err := cluster.Pinned("", self, flags...).CombinedOutput()
				cluster.Must(os.WriteFile(filepath.Join(o.Work, script+".txt"), out, 0o644))
				lines := slices.Collect(strings.Lines(string(bytes.TrimSpace(out))))
				if fmt.Printf("%s: %s\n", script, strings.Join(lines[max(0, len(lines)-1):], "")); err == nil {
					passed.Add(1)
				}
			}
		})
	}
	all.Wait()
	fmt.Printf("brief: %d of %d scripts passed. What each printed is in %s\n", passed.Load(), count, o.Work)
	return int(passed.Load()) == count
}
