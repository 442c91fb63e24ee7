package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/enrollment/enrollclient"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// startRolloutHubs starts the five replicas of a mesh whose other sites are planned.
func startRolloutHubs(t testing.TB, siteCount int) []*daemontest.Gateway {
	inventory := configtest.NewRolloutInventory(config.ReplicaCount, siteCount)
	for _, site := range inventory.Sites[:config.ReplicaCount] {
		site.Uplinks[0].Capacity, site.Uplinks[1].Capacity = 1000*units.Mbit, 1000*units.Mbit
	}
	replicas := daemontest.NewMeshWithInventory(t, inventory)
	for _, replica := range replicas {
		if _, isBenchmark := t.(*testing.B); isBenchmark {
			replica.LogOutput = io.Discard
		}
		replica.Start()
	}
	for _, replica := range replicas {
		replica.WaitUntilReady()
	}
	return replicas
}

// lossyConnection drops 2% of the datagrams that it receives.
type lossyConnection struct{ net.Conn }

func (c lossyConnection) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || rand.N(50) > 0 {
			return size, err
		}
	}
}

func newEnrollingMachine(t testing.TB, genesis *config.Config, site mesh.SiteID, lifetime time.Duration) enrollclient.Options {
	token, err := enrollclient.IssueToken(genesis, configtest.OperatorKey(), genesis.Site(site).Name, time.Now().Add(lifetime))
	if err != nil {
		t.Fatal(err)
	}
	return enrollclient.Options{
		Token: token, Key: config.GeneratePrivateKey(), OnWait: func(string) {},
		Dial: func(local enrollclient.Uplink, remote netip.AddrPort) (net.Conn, error) {
			connection, err := net.DialUDP("udp4", net.UDPAddrFromAddrPort(local.Endpoint), net.UDPAddrFromAddrPort(remote))
			return lossyConnection{connection}, err
		},
	}
}

// startEnrollments returns a function that waits for the error of each machine.
func startEnrollments(t testing.TB, machines ...enrollclient.Options) func() []error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	var group sync.WaitGroup
	errs := make([]error, len(machines))
	for index, machine := range machines {
		group.Go(func() { _, errs[index] = enrollclient.Enroll(ctx, machine) })
	}
	return func() []error {
		group.Wait()
		return errs
	}
}

// waitForCommonVersion waits until all replicas have one configuration with version, and returns it.
func waitForCommonVersion(t testing.TB, replicas []*daemontest.Gateway, version uint64) (current *config.Config) {
	t.Helper()
	for _, replica := range replicas {
		daemontest.WaitUntil(t, fmt.Sprint("version ", version), func() bool { return replica.GetStatus().Version >= version })
		response, err := replica.Client.Config.GetSnapshot(t.Context(), &pathmeshv1.GetSnapshotRequest{})
		decoded, decodeErr := config.DecodeSnapshot(response.GetSnapshot())
		if err != nil || decodeErr != nil || decoded.Version != version || current != nil && current.Digest() != decoded.Digest() {
			t.Fatalf("%s has version %d (errors %v, %v), expected the others' version %d", replica.Site.Name, response.GetVersion(), err, decodeErr, version)
		}
		current = decoded
	}
	return current
}

// runRollout enrolls all planned sites at once, and restarts a hub once the first have committed.
func runRollout(tb testing.TB, replicas []*daemontest.Gateway, restarted *daemontest.Gateway) (completionTimes []time.Duration, versionCount uint64) {
	var machines []enrollclient.Options
	for site := range restarted.Genesis.Sites() {
		if site.IsPlanned() {
			machines = append(machines, newEnrollingMachine(tb, restarted.Genesis, site.ID, time.Hour))
		}
	}
	startTime, completionTimes, errs := time.Now(), make([]time.Duration, len(machines)), make([]error, len(machines))
	ctx, cancel := context.WithTimeout(tb.Context(), 10*time.Minute)
	defer cancel()
	var group sync.WaitGroup
	for index, machine := range machines {
		group.Go(func() {
			_, errs[index] = enrollclient.Enroll(ctx, machine)
			completionTimes[index] = time.Since(startTime)
		})
	}
	daemontest.WaitUntil(tb, "the first enrollments", func() bool { return restarted.GetStatus().Version > 1 })
	restarted.Stop()
	restarted.Start()
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		tb.Fatal(err)
	}
	var version uint64
	for _, replica := range replicas {
		version = max(version, replica.GetStatus().Version)
	}
	final := waitForCommonVersion(tb, replicas, version)
	for _, machine := range machines {
		if site := final.SiteByName(machine.Token.Grant.Site); site.PublicKey != machine.Key.Public() {
			tb.Errorf("%s has the key %v, expected %v", site.Name, site.PublicKey, machine.Key.Public())
		}
	}
	slices.Sort(completionTimes)
	return completionTimes, version - 1
}

func TestMachinesEnrollAtOnceThroughARestartOfAHub(t *testing.T) {
	replicas := startRolloutHubs(t, 45)
	runRollout(t, replicas, replicas[0])
}

// BenchmarkRollout needs a file descriptor for each machine. The restarted hub is the leader.
func BenchmarkRollout(b *testing.B) {
	for b.Loop() {
		replicas := startRolloutHubs(b, 3000+config.ReplicaCount)
		leaderIndex := slices.IndexFunc(replicas, func(replica *daemontest.Gateway) bool {
			state, _ := replica.Client.Config.GetLocalState(b.Context(), &pathmeshv1.GetLocalStateRequest{})
			return state.GetIsLeader()
		})
		times, versionCount := runRollout(b, replicas, replicas[max(leaderIndex, 0)])
		for name, percent := range map[string]int{"p50-s": 50, "p90-s": 90, "last-s": 100} {
			b.ReportMetric(times[(len(times)-1)*percent/100].Seconds(), name)
		}
		b.ReportMetric(float64(versionCount), "versions")
	}
}

func TestTokenWorksOnceAndExpires(t *testing.T) {
	replicas := startRolloutHubs(t, 7)
	first, expired := newEnrollingMachine(t, replicas[0].Genesis, 6, time.Hour), newEnrollingMachine(t, replicas[0].Genesis, 7, -time.Second)
	second := first
	second.Key = config.GeneratePrivateKey()
	second.Dial = func(_ enrollclient.Uplink, remote netip.AddrPort) (net.Conn, error) {
		return net.Dial("udp4", remote.String())
	}
	contenders := []enrollclient.Options{first, second}
	errs := startEnrollments(t, first, second, expired)()
	winner := slices.Index(errs[:2], nil)
	if winner < 0 {
		t.Fatalf("errors %v, expected that one machine enrolls", errs)
	}
	for index, expected := range map[int]string{1 - winner: "was used", 2: "expired at"} {
		if !errors.Is(errs[index], enrollclient.ErrRefused) || !strings.Contains(errs[index].Error(), expected) {
			t.Errorf("machine %d: error %v, expected a refusal with %q", index, errs[index], expected)
		}
	}
	if err := startEnrollments(t, contenders[winner])()[0]; err != nil {
		t.Errorf("repetition with the same key: %v", err)
	}
	if final := waitForCommonVersion(t, replicas, 2); final.Site(6).PublicKey != contenders[winner].Key.Public() || !final.Site(7).IsPlanned() {
		t.Errorf("sites %+v and %+v, expected the winner's key and a planned site", final.Site(6), final.Site(7))
	}
}

func TestEnrollmentWaitsForAQuorumAndSaysSo(t *testing.T) {
	replicas := startRolloutHubs(t, 6)
	for _, replica := range replicas[:3] { // both of the site's home relays too
		replica.Stop()
	}
	machine := newEnrollingMachine(t, replicas[0].Genesis, 6, time.Hour)
	var hasReported atomic.Bool
	machine.OnWait = func(reason string) { hasReported.CompareAndSwap(false, strings.Contains(reason, "no quorum")) }
	waitForErrors := startEnrollments(t, machine)
	daemontest.WaitUntil(t, "the machine reports the missing quorum", hasReported.Load)
	waitForCommonVersion(t, replicas[3:], 1)
	replicas[2].Start()
	if err := waitForErrors()[0]; err != nil {
		t.Fatal(err)
	}
	waitForCommonVersion(t, replicas[2:], 2)
}
