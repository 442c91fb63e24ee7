package configtest

import (
	"net/netip"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

// NewInventoryWithAddressSpace is NewInventory with the address space 10.0.0.0/8, 100.0.0.0/8, 172.16.0.0/12 and fd00::/8.
// Only such a mesh may have permitted prefixes.
func NewInventoryWithAddressSpace(siteCount int) config.InventorySpec {
	inventory := NewInventory(siteCount)
	for _, text := range []string{"10.0.0.0/8", "100.0.0.0/8", "172.16.0.0/12", "fd00::/8"} {
		inventory.AddressSpace = append(inventory.AddressSpace, netip.MustParsePrefix(text))
	}
	return inventory
}

// NewWithAddressSpace returns version 1 of a mesh with NewInventoryWithAddressSpace(siteCount).
func NewWithAddressSpace(tb testing.TB, siteCount int) *config.Config {
	tb.Helper()
	genesis, err := config.NewGenesis(NewInventoryWithAddressSpace(siteCount), nil)
	if err != nil {
		tb.Fatalf("create genesis configuration: %v", err)
	}
	return genesis
}
