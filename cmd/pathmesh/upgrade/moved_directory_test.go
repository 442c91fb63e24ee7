package upgrade

import (
	"os"
	"testing"
)

func (s *site) rebootWith(changeDisk func()) {
	s.stopProcess()
	checkNoError(s.t, os.RemoveAll(s.getPath("run")))
	changeDisk()
	s.startProcess(s.program)
}

func (s *site) moveDirectory(from, to string) {
	checkNoError(s.t, os.Rename(s.getPath(from), s.getPath(to)))
}

func TestDataDirectoryThatIsMovedBackIsNoReboot(t *testing.T) {
	t.Parallel()
	sites := startSites(t)
	branch := sites[siteCount-1]
	branch.rebootWith(func() { branch.moveDirectory("data", "old") })
	sites[0].waitForCommand("policy set payment priority=1", 0)
	branch.waitForCommand("status", 0, "version 2")
	waitUntilConverged(sites)
	for _, other := range sites[:siteCount-1] {
		other.stopProcess()
	}

	branch.rebootWith(func() {})
	branch.waitForCommand("status", 0, "Configuration:  provisional")

	branch.rebootWith(func() {
		branch.moveDirectory("data", "new")
		branch.moveDirectory("old", "data")
	})
	branch.waitForCommand("status", 0, "rolled back", "waiting for a quorum")

	branch.rebootWith(func() {
		branch.moveDirectory("data", "old")
		branch.moveDirectory("new", "data")
	})
	branch.waitForCommand("status", 0, "Configuration:  provisional")

	branch.rebootWith(func() { branch.moveDirectory("data-guard", "removed") })
	branch.waitForCommand("status", 0, "version_file is missing", "waiting for a quorum")
}
