package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/replication/store"
)

func TestGatewayThatStartsCutOffReportsItsUplinksAsUnusable(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.source, mpls, isp, lte)
	f.source.Restart(t)
	for _, isExpected := range []bool{false, true, true} {
		for index, uplink := range f.source.GetStatus(f.Now).Uplinks {
			if uplink.IsUnusable() != isExpected {
				t.Errorf("uplink %d has status %+v, expected IsUnusable %t", index, uplink, isExpected)
			}
		}
		f.RunFor(5 * time.Second)
	}
}

func TestCatchingUpDoesNotHideThatNoPeerAnswers(t *testing.T) {
	var storages []*replaceableStorage
	f := startFixture(t, configtest.New(t, 7), func(options *gateway.Options) {
		storages = append(storages, &replaceableStorage{store.NewMemory()})
		options.Storage = storages[len(storages)-1]
	})
	failUplinks(f.source, mpls, isp, lte)
	storages[slices.Index(f.Nodes, f.source)].Memory = store.NewMemory()
	f.source.Restart(t)
	f.RunFor(5 * time.Second)
	var causes []string
	for _, problem := range f.source.ListCoreProblems(f.Now, new(f.source.GetStatus(f.Now))) {
		causes = append(causes, problem.Cause)
	}
	if expected := []string{"catching_up", "no_peer"}; !slices.Equal(causes, expected) {
		t.Errorf("causes are %q, expected %q", causes, expected)
	}
}
