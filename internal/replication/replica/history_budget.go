package replica

import (
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A page of history is decompressed, encoded and compressed on the core's thread, and any site may request one.
// So each site, and all together, may cause only so many bytes of that work.
const (
	historyBytesPerSecond     = 8 << 20
	siteHistoryBytesPerSecond = 4 << 20
	historyBurstBytes         = 4 << 20
	siteHistoryBurstBytes     = 2 << 20
)

// historyBudget charges a request after it is served, so its limiters can be in debt.
type historyBudget struct {
	total  *rate.Limiter
	bySite map[mesh.SiteID]*rate.Limiter
}

func (b *historyBudget) getLimiters(site mesh.SiteID) [2]*rate.Limiter {
	if b.total == nil {
		b.total, b.bySite = rate.NewLimiter(historyBytesPerSecond, historyBurstBytes), map[mesh.SiteID]*rate.Limiter{}
	}
	if b.bySite[site] == nil {
		b.bySite[site] = rate.NewLimiter(siteHistoryBytesPerSecond, siteHistoryBurstBytes)
	}
	return [2]*rate.Limiter{b.total, b.bySite[site]}
}

func (b *historyBudget) isExhausted(now mesh.Time, site mesh.SiteID) bool {
	limiters, date := b.getLimiters(site), time.Unix(0, int64(now))
	return min(limiters[0].TokensAt(date), limiters[1].TokensAt(date)) <= 0
}

func (b *historyBudget) chargeBytes(now mesh.Time, site mesh.SiteID, byteCount int) {
	for _, limiter := range b.getLimiters(site) {
		limiter.ReserveN(time.Unix(0, int64(now)), min(byteCount, limiter.Burst()))
	}
}
