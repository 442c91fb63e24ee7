package kernelroute

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// kernel is a netlink connection with one reading of the kernel's state.
type kernel struct {
	conn      *rtnl.Conn
	host      *hostState
	installed kernelState
}

// openKernel reads the state. The caller must close the connection.
func openKernel(options hostOptions) (*kernel, error) {
	conn, err := rtnl.Dial()
	if err != nil {
		return nil, err
	}
	k := &kernel{conn: conn}
	k.host, err = readHostState(conn, options)
	if err == nil {
		k.installed, err = readKernelState(conn, k.host)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return k, nil
}

// applyGuard installs each layer even if the other fails.
func (k *kernel) applyGuard(guard *Guard, filter *kernelfilter.Table) error {
	return cmp.Or(
		k.setDeviceGroup(),
		applyState(k.conn, k.installed, kernelState{rules: guard.listRules(), routes: guard.listRoutes(k.host)}),
		filter.Install(guard.newFilterSpec(k.host)))
}

func (k *kernel) setDeviceGroup() error {
	device := k.host.device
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
	k, err := openKernel(options.getHostOptions(genesis, guard, true))
	if err != nil {
		return errors.Join(loadErr, err)
	}
	defer k.conn.Close()
	if genesis != nil {
		inventory := selectInventory(&installerInput{config: genesis, isCatchingUp: true}, options.Site, guard, k.installed)
		if guard == nil || !guard.Inventory.hasSamePrefixes(inventory) {
			guard = newGuard(inventory, listEndpoints(genesis), k.host)
		}
	}
	return errors.Join(loadErr, k.applyGuard(guard, new(kernelfilter.Table)))
}

// RemoveGuard deletes every rule, route and filter that this package installs.
func RemoveGuard() error {
	k, err := openKernel(hostOptions{})
	if err != nil {
		return err
	}
	defer k.conn.Close()
	return errors.Join(applyState(k.conn, k.installed, kernelState{}), kernelfilter.Remove())
}
