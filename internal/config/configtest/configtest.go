// Package configtest builds deterministic configurations for tests.
package configtest

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// SiteKey returns the private key of the site with id.
func SiteKey(id mesh.SiteID) config.PrivateKey { return sha256.Sum256(fmt.Appendf(nil, "site %d", id)) }

// OperatorKey returns the private key of the operator "admin".
func OperatorKey() config.PrivateKey { return sha256.Sum256([]byte("operator")) }

// NewInventory returns an inventory of max(siteCount, 5) sites.
//
// Site N is "site-N", in one of "region-1" to "region-5" in rotation, with the prefix
// 10.(N/256).(N%256).0/24. Sites 1 to 5 are the replicas; sites 1 and 2 are relays and
// serve "service-1" at 172.16.0.0/24. Every site has three uplinks of 100 Mbit/s with known
// loopback endpoints: 0 "mpls" (network "private"), 1 "isp" and 2 "lte" (network "internet", "lte" metered).
func NewInventory(siteCount int) config.InventorySpec {
	inventory := config.InventorySpec{
		Carriers: []config.CarrierSpec{
			{Name: "mpls", Network: "private", Transport: policy.TransportPrivate},
			{Name: "isp", Network: "internet", Transport: policy.TransportBroadband},
			{Name: "lte", Network: "internet", Transport: policy.TransportCellular},
		},
		Services: []config.ServiceSpec{
			{Name: "service-1", Sites: []string{"site-1", "site-2"}, Prefixes: []netip.Prefix{netip.MustParsePrefix("172.16.0.0/24")}},
		},
		Replicas:  []string{"site-1", "site-2", "site-3", "site-4", "site-5"},
		Operators: []config.OperatorSpec{{Name: "admin", PublicKey: OperatorKey().Public()}},
	}
	for id := 1; id <= max(siteCount, config.ReplicaCount); id++ {
		site := config.SiteSpec{
			Name: fmt.Sprintf("site-%d", id), Region: fmt.Sprintf("region-%d", (id-1)%config.ReplicaCount+1),
			Relay: id <= 2, PublicKey: SiteKey(mesh.SiteID(id)).Public(),
			Prefixes: []netip.Prefix{netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(id >> 8), byte(id), 0}), 24)},
		}
		for index, carrier := range inventory.Carriers {
			site.Uplinks = append(site.Uplinks, config.UplinkSpec{
				Carrier: carrier.Name, Capacity: 100 * units.Mbit, Metered: carrier.Transport == policy.TransportCellular,
				Endpoint: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(index + 1), byte(id >> 8), byte(id)}), 7470),
			})
		}
		inventory.Sites = append(inventory.Sites, site)
	}
	return inventory
}

// NewRolloutInventory is NewInventory in which the sites after the first installedCount are planned.
func NewRolloutInventory(installedCount, siteCount int) config.InventorySpec {
	inventory := NewInventory(siteCount)
	for index := installedCount; index < siteCount; index++ {
		inventory.Sites[index].PublicKey = config.PublicKey{}
	}
	return inventory
}

// New returns version 1 of a mesh with NewInventory(siteCount) and policies.
func New(tb testing.TB, siteCount int, policies ...policy.Spec) *config.Config {
	tb.Helper()
	genesis, err := config.NewGenesis(NewInventory(siteCount), policies)
	if err != nil {
		tb.Fatalf("create genesis configuration: %v", err)
	}
	return genesis
}

// NewOperation returns an operation with changes in the form "path=value" or "!path".
func NewOperation(tb testing.TB, action config.Action, kind config.Kind, name string, changes ...string) config.Operation {
	tb.Helper()
	operation := config.Operation{Action: action, Kind: kind, Name: name, Changes: make([]fields.Field, len(changes))}
	for index, change := range changes {
		if err := operation.Changes[index].UnmarshalText([]byte(change)); err != nil {
			tb.Fatal(err)
		}
	}
	return operation
}

// ParseOperations parses "ACTION KIND NAME [CHANGE...]; ...".
func ParseOperations(tb testing.TB, text string) (operations []config.Operation) {
	tb.Helper()
	for operation := range strings.SplitSeq(text, ";") {
		words := strings.Fields(operation)
		operations = append(operations, NewOperation(tb, config.Action(words[0]), config.Kind(words[1]), words[2], words[3:]...))
	}
	return operations
}

// ApplyText returns the version that results from edits, each in the form of ParseOperations.
func ApplyText(tb testing.TB, base *config.Config, edits ...string) *config.Config {
	tb.Helper()
	for _, text := range edits {
		base = Apply(tb, base, ParseOperations(tb, text)...)
	}
	return base
}

// SignEdit returns an edit of operations that is signed with OperatorKey.
func SignEdit(tb testing.TB, base *config.Config, id config.EditID, operations ...config.Operation) *config.Edit {
	tb.Helper()
	edit, err := base.SignEdit(OperatorKey(), config.Edit{ID: id, Time: time.Unix(0, 0), Operations: operations})
	if err != nil {
		tb.Fatalf("sign edit %q: %v", id, err)
	}
	return edit
}

// Apply returns the version that results from applying operations to base.
func Apply(tb testing.TB, base *config.Config, operations ...config.Operation) *config.Config {
	tb.Helper()
	next, err := base.Apply(SignEdit(tb, base, "test-edit", operations...))
	if err != nil {
		tb.Fatalf("apply edit to version %d: %v", base.Version, err)
	}
	return next
}

// WithFeatureLevel returns base, which must use no feature above level, as an earlier release would have created it.
func WithFeatureLevel(tb testing.TB, base *config.Config, level config.FeatureLevel) *config.Config {
	tb.Helper()
	snapshot := base.EncodeSnapshot()
	snapshot[len("PMCF")] = byte(level)
	lowered, err := config.DecodeSnapshot(snapshot)
	if err != nil {
		tb.Fatal(err)
	}
	return lowered
}
