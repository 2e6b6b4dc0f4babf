package promises

import (
	"strings"
	"time"

	"outsider/cluster"
)

// longPause outlasts the timeouts of every link, the one to the cosigner included.
const longPause = 35 * time.Second

// longPauses pauses validators under the large client's load: one that is needed just as it resumes, many closes later;
// one of a bare quorum, in a roll call; and all at once. No disk is touched, so none is excused once it runs again.
func (s *script) longPauses() {
	nodes, b := s.n.Nodes, s.newBulk(s.bulk/4)
	b.start(0, 1, 2, 3)
	load := func() { b.release(s.bulk / 16); s.nap(200, 800) }
	s.steps(func() {
		load()
		s.pause(longPause, nodes[1])
		cluster.Kill(nodes[0])
		load()
		s.awaitClose()
	}, func() {
		load()
		s.closeEarly()
		s.nap(0, 20)
		s.pause(longPause, nodes[2])
		s.awaitClose()
		cluster.Start(nodes[0])
	}, func() {
		load()
		s.pause(longPause, nodes...)
		s.awaitClose()
	})
}

// bareOldDisk restarts a validator of a bare quorum, and copies its home a few seconds later. It is put back to that copy, at once or
// when the log has grown, and restarted twice more. It must complete the quorum after each start, and only then does the fourth return.
func (s *script) bareOldDisk() {
	var steps []func()
	for _, folders := range []string{"data statements", "data keys statements"} {
		for _, hasSigned := range []bool{true, false} {
			steps = append(steps, func() {
				down, n := s.n.Nodes[1], s.n.Nodes[2]
				cluster.Kill(down)
				s.awaitClose()
				s.outage(0, n)
				s.mustGoOn(n, s.draw(3500, 4500))
				s.copyHome(n, ".old")
				if seen := s.followed.Load(); hasSigned {
					cluster.Await(recovery, func() bool { return s.followed.Load() > seen })
				}
				cluster.Kill(n)
				for _, folder := range strings.Fields(folders) {
					cluster.Copy(n.Home+".old/"+folder, n.Path(folder))
				}
				s.say("node %d comes back with old %s", n.Number, folders)
				for range 2 {
					n.Disk = "old " + folders
					cluster.Start(n)
					s.mustGoOn(n, s.draw(1500, 3500))
					cluster.Kill(n)
				}
				cluster.Start(n)
				s.mustGoOn(n, s.draw(6000, 8000))
				cluster.Start(down)
				s.settle()
			})
		}
	}
	s.steps(steps...)
}
