package replication_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestFormerEndpointsSurviveRestartWhenTheirEditReplacesTheLog(t *testing.T) {
	for name, testCase := range map[string]struct {
		precedingCount int
		isLagging      bool
	}{
		"no compaction":      {},
		"compaction":         {precedingCount: 255},
		"earlier compaction": {precedingCount: 300},
		"snapshot":           {precedingCount: 4, isLagging: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			observer, endpoints := c.nodes[6], []netip.AddrPort{c.genesis.Site(1).Uplinks[0].Endpoint}
			moveEndpoint := func() {
				endpoints = slices.Insert(endpoints, 0, netip.AddrPortFrom(endpoints[0].Addr(), endpoints[0].Port()+1))
				operation := configtest.NewOperation(t, config.ActionUpdate, config.KindSite,
					"site-1", fmt.Sprint("uplinks.mpls.endpoint=", endpoints[0]))
				checkResult(t, c.branch().submitEdit(configtest.SignEdit(t, c.genesis, config.NewEditID(), operation)), acknowledged, "")
				c.runFor(5 * time.Second)
			}
			moveEndpoint()
			if testCase.precedingCount > 255 {
				moveEndpoint() // neither the genesis file nor the snapshot has the endpoint that this replaces
			}
			var changes []string
			if testCase.isLagging {
				killNodes(observer)
				for index := range 500 { // more than the edits that a peer keeps
					changes = append(changes, fmt.Sprintf("labels.key-%d=%s", index, strings.Repeat("x", 200)))
				}
			}
			for range testCase.precedingCount {
				checkResult(t, c.branch().submitEdit(c.newEdit(0, changes...)), acknowledged, "")
			}
			c.runFor(time.Second)
			moveEndpoint()
			startNodes(observer)
			c.waitUntilConverged(5 * time.Second)
			rebootNodes(observer)
			if former := observer.plane.ListFormerEndpoints(1, 0); !slices.Equal(former, endpoints[1:]) {
				t.Errorf("former endpoints %v, expected %v", former, endpoints[1:])
			}
			observer.genesis = observer.plane.Config() // Like a repair, an export hides the log's versions.
			rebootNodes(observer)
			if former := observer.plane.ListFormerEndpoints(1, 0); !slices.Equal(former, endpoints[1:]) {
				t.Errorf("former endpoints %v with a newer genesis file, expected %v", former, endpoints[1:])
			}
		})
	}
}
