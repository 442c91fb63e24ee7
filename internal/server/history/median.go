package history

import (
	"slices"

	"pathmesh.example/pathmesh/internal/gateway"
)

// maxMedianPathCount paths give a median. More would only cost a hub time.
const maxMedianPathCount = 256

// median is the median quality of the paths that share a link, in the last complete round, and the inputs of the next.
type median struct {
	quality gateway.PathQuality // without a path
	// isShared is set if the paths have several sources, so that quality describes the link and not one source.
	isShared bool

	metrics           [3][]float32 // latency, jitter and loss of each path
	firstSource       uint32
	hasSeveralSources bool
}

// addPath adds a measured path. source identifies its far end.
func (m *median) addPath(quality *gateway.PathQuality, source uint32) {
	if len(m.metrics[0]) == maxMedianPathCount {
		return
	}
	if len(m.metrics[0]) == 0 {
		m.firstSource = source
	}
	m.hasSeveralSources = m.hasSeveralSources || source != m.firstSource
	for index, value := range [...]float64{quality.LatencyMs, quality.JitterMs, quality.LossPercent} {
		m.metrics[index] = append(m.metrics[index], float32(value))
	}
}

// finishRound replaces quality with the median of the paths that were added, unless the link is down.
func (m *median) finishRound(isDown bool) {
	m.quality = gateway.PathQuality{IsDown: isDown, IsMeasured: !isDown && len(m.metrics[0]) > 0}
	for index, result := range [...]*float64{&m.quality.LatencyMs, &m.quality.JitterMs, &m.quality.LossPercent} {
		if values := m.metrics[index]; m.quality.IsMeasured {
			slices.Sort(values)
			*result = float64(values[(len(values)-1)/2]) // the lower median, so that one of two paths does not blame the link
		}
		m.metrics[index] = m.metrics[index][:0]
	}
	m.isShared, m.hasSeveralSources = isDown || m.hasSeveralSources, false
}
