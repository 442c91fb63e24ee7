package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/enrollment/enrollclient"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// Enroll makes this machine the site of token, and writes the key file and the genesis file of local. onWait is enrollclient.Options.OnWait.
// The key is on disk before it is sent, and an existing one is kept, so an interrupted call can be repeated. A refused call leaves no new file.
func Enroll(ctx context.Context, local *settings.Settings, token *enrollclient.Token, onWait func(reason string)) (*config.Config, error) {
	key, isNewKey, err := loadOrCreateKey(local.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("key_file: %w", err)
	}
	if previous, err := config.ReadGenesisFile(local.GenesisFile); err == nil {
		switch site := previous.SiteByPublicKey(key.Public()); {
		case site == nil:
		case site.Name != token.Grant.Site || previous.MeshID != token.Grant.MeshID:
			return nil, fmt.Errorf("this machine is site %q of mesh %.16s; to make it another, stop its gateway and delete %s and %s",
				site.Name, previous.MeshID, local.KeyFile, local.DataDirectory)
		case previous.Version > token.Grant.Version:
			return previous, nil // an earlier call has completed, and the gateway may be running
		}
	}
	version, err := enrollclient.Enroll(ctx, enrollclient.Options{
		Token: token, Key: key, OnWait: onWait,
		Dial: func(uplink enrollclient.Uplink, remote netip.AddrPort) (net.Conn, error) {
			return dialUplink(ctx, local, uplink, remote)
		},
	})
	switch {
	case errors.Is(err, enrollclient.ErrRefused) && isNewKey:
		return nil, errors.Join(err, os.Remove(local.KeyFile))
	case errors.Is(err, enrollclient.ErrPortInUse):
		return nil, fmt.Errorf("%w; stop this machine's gateway, and run this again", err)
	case err != nil:
		return nil, err
	}
	return version, config.WriteGenesisFile(local.GenesisFile, version)
}

func loadOrCreateKey(path string) (key config.PrivateKey, isNew bool, err error) {
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		_ = os.Remove(path) // a power cut interrupted its creation; a failure shows in the read
	}
	if key, err = config.ReadKeyFile(path); !errors.Is(err, fs.ErrNotExist) {
		return key, false, err
	}
	if err := durable.MakeDirectories(filepath.Dir(path), 0o755); err != nil {
		return key, false, err
	}
	key = config.GeneratePrivateKey()
	return key, true, config.WriteKeyFile(path, key)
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
