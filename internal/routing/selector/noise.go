package selector

// A line whose ordinary loss is near a limit exceeds that by chance all day, so extra probes and copies need significant loss there.
const (
	// Noise below minNoiseShare of a limit rarely exceeds it, and noise above maxNoiseShare is a fault.
	minNoiseShare, maxNoiseShare = 0.15, 2
	// significantLossShare is above breachLossShare, because copies last for longer than the chance that started them.
	significantLossShare = 0.6
)

// IsNoisy reports whether chance often puts the mean loss of path beyond limitPercent.
func IsNoisy(path *PathState, limitPercent float64) bool {
	return path.NoisePercent > minNoiseShare*limitPercent && path.NoisePercent < maxNoiseShare*limitPercent
}

// MayExceedLoss reports whether the signs that path loses more than limitPercent are worth extra packets.
func MayExceedLoss(path *PathState, limitPercent float64) bool {
	isSignificant := path.Estimate.Lower.LossPercent > significantLossShare*limitPercent
	return path.Estimate.Mean.LossPercent > limitPercent && (isSignificant || !IsNoisy(path, limitPercent))
}
