package client

import pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"

// GetRateLimit returns the limit in bit/s that limits sets for a priority, or 0 if there is none. limits may be nil.
func GetRateLimit(limits *pathmeshv1.PathRateLimits, priority int) uint64 {
	rates := limits.GetLimitsBps()
	if priority < 0 || priority >= len(rates) {
		return 0
	}
	return rates[priority]
}
