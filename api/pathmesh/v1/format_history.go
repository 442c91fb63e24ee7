package pathmeshv1

import "fmt"

// Format returns the three metrics of x as the CLI and the logs show them.
func (x *Quality) Format() string {
	return fmt.Sprintf("latency %.1fms, jitter %.1fms, loss %.2f%%", x.GetLatencyMs(), x.GetJitterMs(), x.GetLossPercent())
}

// Format returns the quality of x, or why it has none.
func (x *QualitySample) Format() string {
	switch {
	case x.GetDown():
		return "down"
	case x.GetQuality() == nil:
		return "not measured"
	}
	return x.Quality.Format()
}
