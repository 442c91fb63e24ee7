package routeimport

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func drawCommand(random *rand.Rand) string {
	draw := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	prefix, routers := fmt.Sprintf("10.64.%d.0/24", random.IntN(3)), []string{"10.0.1.2", "10.0.1.3", "10.0.2.2"}
	if random.IntN(2) == 0 {
		prefix, routers = fmt.Sprintf("fd00:64:%d::/48", random.IntN(3)), []string{"fd00:1::2", "fd00:1::3", "fd00:2::2"}
	}
	route := prefix + " table 100 metric " + draw("32", "32", "32", "40")
	nextHops := draw("via "+draw(routers...), "via "+draw(routers...), "nexthop via "+routers[0]+" nexthop via "+draw(routers[1:]...))
	return "route " + draw("delete "+route, "delete "+route, "delete "+route+" "+nextHops, "replace blackhole "+route,
		draw("add", "add", "replace", "append", "prepend")+" "+route+" "+nextHops, "replace "+route+" "+nextHops)
}

func TestNotificationsGiveTheSameRoutesAsAReading(t *testing.T) {
	netnstest.EnterNamespace(t)
	for index, name := range []string{"lan", "isp"} {
		netnstest.RunCommands(t, fmt.Sprintf("link add name %[1]s up type veth peer name %[1]s-peer\nlink set dev %[1]s-peer up\nlink show dev %[1]s\n"+
			"address add 10.0.%[2]d.1/24 dev %[1]s\naddress add fd00:%[2]d::1/64 dev %[1]s nodad", name, 1+index))
	}
	options := Options{Table: 100, AcceptsInterface: func(name string) bool { return name == "lan" }}
	watcher, random := rtnl.WatchTable(t.Context(), options.Table), rand.New(rand.NewPCG(1, 1))
	var current *table
	appliedCount := 0
	for step := range 300 {
		commands := []string{drawCommand(random), drawCommand(random)}[:1+random.IntN(2)]
		for _, command := range commands {
			_ = netnstest.NewBatch(command).Run() // The kernel refuses many of them.
		}
		// The last notification shows that all earlier ones have arrived.
		netnstest.RunCommands(t, fmt.Sprintf("route replace 10.99.0.0/24 table 100 via 10.0.1.%d", 2+step%2))
		isApplied := current != nil
		for hasLast := false; !hasLast; {
			select {
			case <-watcher.Changes:
			case <-time.After(time.Minute):
				t.Fatal("timeout waiting for a notification")
			}
			changes, isComplete := watcher.TakeChanges()
			isApplied = isApplied && isComplete && current.applyChanges(changes)
			hasLast = !isComplete || slices.ContainsFunc(changes, func(change rtnl.RouteChange) bool {
				return change.Route.Prefix.String() == "10.99.0.0/24" && change.Route.NextHops[0].Gateway.As4()[3] == byte(2+step%2)
			})
		}
		expected, err := readTable(options)
		if err != nil {
			t.Fatal(err)
		}
		if !isApplied {
			current = expected
		} else if appliedCount++; current.routes != expected.routes {
			t.Fatalf("after %q: routes %v, expected %v", commands, slices.Collect(current.routes.All()), slices.Collect(expected.routes.All()))
		}
	}
	if appliedCount < 100 {
		t.Errorf("%d steps needed no reading, expected at least 100", appliedCount)
	}
}
