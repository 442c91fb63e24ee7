package kernelroute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// kernel is a netlink connection with one reading of the kernel's state.
type kernel struct {
	conn           *rtnl.Conn
	reading        *hostReading
	installed      kernelState
	announced      []rtnl.Entry
	importedRoutes map[string][]rtnl.Route // by segment name
}

func readKernel(conn *rtnl.Conn, deviceName string) (k *kernel, err error) {
	k = &kernel{conn: conn}
	if k.reading, k.announced, err = readHost(conn, deviceName); err != nil {
		return nil, err
	}
	if k.installed, err = readKernelState(conn); err != nil {
		return nil, err
	}
	return k, nil
}

// withKernel calls action with a new connection and reading.
func withKernel(deviceName string, action func(k *kernel) error) error {
	conn, err := rtnl.Dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	k, err := readKernel(conn, deviceName)
	if err != nil {
		return err
	}
	return action(k)
}

// applyRouting installs the rules and routes of guard. Unless it fails, k.installed is current afterwards.
func (k *kernel) applyRouting(guard *Guard, host *hostState, segments segmentPlan) error {
	routes, exclusive := guard.planRoutes(host)
	expected := kernelState{rules: slices.Concat(segments.rules, guard.listRules()), routes: append(routes, segments.routes...), exclusive: exclusive}
	err := cmp.Or(k.setDeviceGroup(), applyState(k.conn, k.installed, expected))
	k.installed = expected
	return err
}

func (k *kernel) setDeviceGroup() error {
	device := k.reading.device
	if device.Index == 0 || device.Group == deviceGroup {
		return nil
	}
	if err := netlink.LinkSetGroup(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: device.Index}}, deviceGroup); err != nil {
		return fmt.Errorf("set the group of interface %s: %w", device.Name, err)
	}
	return nil
}

// InstallGuard installs the guard once, without a gateway process, and writes no file. It uses the guard file unless genesis
// is newer, because at boot only the file knows the uplinks' subnets. genesis is nil if it could not be read.
func InstallGuard(options Options, genesis *config.Config) error {
	guard, loadErr := loadGuard(options.GuardFile)
	if guard == nil && genesis == nil {
		return loadErr
	}
	return errors.Join(loadErr, withKernel(options.DeviceName, func(k *kernel) error {
		host, tracking := options.newHostState(k.reading, genesis, guard), cmp.Or(guard, new(Guard)).Tracking
		if genesis != nil {
			endpoints := listEndpoints(genesis)
			inventory := selectInventory(installerInput{config: genesis, isCatchingUp: true}, options.Site, guard, endpoints, k, host)
			if guard == nil || !guard.Inventory.hasSamePrefixes(inventory) {
				previous := guard
				guard = newGuard(genesis, inventory, endpoints, host)
				guard.withholdNewExemptions(previous, host)
			}
		}
		// Settings with a mistake declare no LAN, so those of the file stay.
		if host.lanSource != LANSourceNone {
			guard.LANInterfaces = host.lanNames
		}
		planner := newSegmentPlanner(installerInput{isCatchingUp: true}, options.Site, host, nil)
		planner.retainTracking(tracking)
		_ = k.prepareSegments(planner) // The segments are safe after a failure, and the gateway reports it.
		segments := planner.buildPlan(guard)
		return cmp.Or(k.applyRouting(guard, host, segments), new(kernelfilter.Table).Install(guard.newFilterSpec(host, segments)))
	}))
}

// RemoveGuard deletes every rule, route and filter that this package installs.
func RemoveGuard() error {
	return withKernel("", func(k *kernel) error {
		learned := rtnl.TableWriter[learnedPlan]{Conn: k.conn, Class: learnedClass}
		return errors.Join(
			newAnnouncer(k.conn).ReplaceEntries(context.Background(), k.announced, &announcement{config: config.NewEmpty()}),
			learned.ReplaceRoutes(context.Background(), learnedPlan{}),
			applyState(k.conn, k.installed, kernelState{}), k.deleteAbandonedDevices(nil), kernelfilter.Remove())
	})
}
