package gossip

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const updateErrorInterval = time.Second

// updateErrorLog limits the log lines for updates that are not applied, because any site can send those.
type updateErrorLog struct {
	nextTime     mesh.Time
	omittedCount int
}

func (g *Gossip) logUpdateError(now mesh.Time, version uint64, err error) {
	if now < g.errorLog.nextTime {
		g.errorLog.omittedCount++
		return
	}
	g.options.Logger.Error("version not applied", "version", version, "error", err, "omitted", g.errorLog.omittedCount)
	g.errorLog = updateErrorLog{nextTime: now.Add(updateErrorInterval)}
}
