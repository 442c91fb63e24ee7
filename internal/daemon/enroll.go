package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/enrollment/enrollclient"
)

// Enroll makes this machine the site of token, and writes the key file and the genesis file of local.
// It keeps an existing key, so that an interrupted call can be repeated. onWait is enrollclient.Options.OnWait.
func Enroll(ctx context.Context, local *settings.Settings, token *enrollclient.Token, onWait func(reason string)) (*config.Config, error) {
	key, err := config.ReadKeyFile(local.KeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		key = config.GeneratePrivateKey()
		err = config.WriteKeyFile(local.KeyFile, key)
	}
	if err != nil {
		return nil, fmt.Errorf("key_file: %w", err)
	}
	if previous, err := config.ReadGenesisFile(local.GenesisFile); err == nil {
		if site := previous.SiteByPublicKey(key.Public()); site != nil && (site.Name != token.Grant.Site || previous.MeshID != token.Grant.MeshID) {
			return nil, fmt.Errorf("this machine is site %q of mesh %.16s; to make it another, stop its gateway and delete %s and %s",
				site.Name, previous.MeshID, local.KeyFile, local.DataDirectory)
		}
	}
	version, err := enrollclient.Enroll(ctx, enrollclient.Options{
		Token: token, Key: key, OnWait: onWait,
		Dial: func(uplink enrollclient.Uplink, remote netip.AddrPort) (net.Conn, error) {
			return dialUplink(ctx, local, uplink, remote)
		},
	})
	if err != nil {
		return nil, err
	}
	return version, config.WriteGenesisFile(local.GenesisFile, version)
}

// dialUplink uses the port that the gateway will use, which the guard and the site's firewalls permit.
func dialUplink(ctx context.Context, local *settings.Settings, uplink enrollclient.Uplink, remote netip.AddrPort) (net.Conn, error) {
	binding := resolveBinding(local.FindUplink(uplink.Name), uplink.Endpoint)
	if !binding.Address.IsValid() {
		return nil, fmt.Errorf("uplink %s has no endpoint in the inventory, and no interface in the settings file", uplink.Name)
	}
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(binding.Address)}
	if binding.Interface != "" {
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			var bindErr error
			err := socket.Control(func(descriptor uintptr) { bindErr = unix.BindToDevice(int(descriptor), binding.Interface) })
			if bindErr != nil {
				return fmt.Errorf("bind to interface %q: %w", binding.Interface, bindErr)
			}
			return err
		}
	}
	return dialer.DialContext(ctx, "udp", remote.String())
}
