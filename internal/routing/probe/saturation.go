package probe

import "pathmesh.example/pathmesh/internal/mesh"

// SaturationTime returns the time of the latest RecordSaturation, or a time that is nearly mesh.MaxMeasurementAge ago, or 0.
func (m *Monitor) SaturationTime() mesh.Time {
	if m.data == nil || m.data.saturationEndTime == 0 {
		return 0
	}
	return m.data.saturationEndTime.Add(-saturationLifetime)
}

// RecordOverloadEnd calls estimator.Path.SetOverloadEnd for path, if it is monitored.
func (p *Shard) RecordOverloadEnd(path mesh.Path, expiryTime mesh.Time) {
	if monitor := p.FindPeer(path.Site).findMonitor(path); monitor != nil {
		monitor.samples.SetOverloadEnd(expiryTime)
	}
}

// RecordSaturation notes that the data of either direction of path has built a queue.
func (p *Shard) RecordSaturation(now mesh.Time, path mesh.Path) {
	if monitor := p.FindPeer(path.Site).findMonitor(path); monitor != nil && monitor.data != nil {
		monitor.data.saturationEndTime = now.Add(saturationLifetime)
	}
}
