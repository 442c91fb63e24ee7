package daemon

import (
	"cmp"

	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// followForwarderSettings keeps the MTU and the DSCP rules equal to the settings in effect.
func (d *daemon) followForwarderSettings(dataPlane *forwarder.Forwarder, devices *tundevice.Set) {
	d.live.subscribe(func(next *settings.Settings) {
		mtu := cmp.Or(next.Forwarder.MTU, forwarder.DefaultMTU)
		dataPlane.SetMTU(mtu)
		d.live.setError("forwarder.mtu", devices.SetMTU(mtu))
	})
	d.subscribeOnLoop(func(_ mesh.Time, _ *gateway.Gateway, next *settings.Settings) {
		dataPlane.SetDSCPRules(next.Forwarder.DSCP)
	})
}
