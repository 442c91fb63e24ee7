package enrollclient_test

import (
	"context"
	"errors"
	"fmt"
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
	"pathmesh.example/pathmesh/internal/testing/slowtest"
	"pathmesh.example/pathmesh/internal/units"
)

// startReplicas starts the five replicas of a mesh whose other sites are planned.
func startReplicas(t *testing.T, siteCount int) []*daemontest.Gateway {
	inventory := configtest.NewRolloutInventory(config.ReplicaCount, siteCount)
	for _, site := range inventory.Sites[:config.ReplicaCount] {
		site.Uplinks[0].Capacity, site.Uplinks[1].Capacity = 1000*units.Mbit, 1000*units.Mbit
	}
	replicas := daemontest.NewMeshWithInventory(t, inventory)
	for _, replica := range replicas {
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

func newMachine(t *testing.T, genesis *config.Config, site mesh.SiteID, lifetime time.Duration) enrollclient.Options {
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
func startEnrollments(t *testing.T, machines ...enrollclient.Options) func() []error {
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

// expectVersion waits until all replicas have one configuration with version, and returns it.
func expectVersion(t *testing.T, replicas []*daemontest.Gateway, version uint64) (current *config.Config) {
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

func TestThreeHundredMachinesEnrollAtOnceThroughARestartOfAHub(t *testing.T) {
	slowtest.SkipIfShort(t)
	const machineCount = 300
	replicas := startReplicas(t, 3000)
	machines := make([]enrollclient.Options, machineCount)
	for index := range machines {
		machines[index] = newMachine(t, replicas[0].Genesis, mesh.SiteID(config.ReplicaCount+1+index), time.Hour)
	}
	startTime, waitForErrors := time.Now(), startEnrollments(t, machines...)
	daemontest.WaitUntil(t, "the first enrollments", func() bool { return replicas[0].GetStatus().Version > 20 })
	replicas[0].Stop()
	replicas[0].Start()
	if err := errors.Join(waitForErrors()...); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d machines enrolled in %v", machineCount, time.Since(startTime))
	final := expectVersion(t, replicas, 1+machineCount)
	for _, machine := range machines {
		if site := final.SiteByName(machine.Token.Grant.Site); site.PublicKey != machine.Key.Public() {
			t.Errorf("%s has the key %v, expected %v", site.Name, site.PublicKey, machine.Key.Public())
		}
	}
}

func TestTokenWorksOnceAndExpires(t *testing.T) {
	replicas := startReplicas(t, 7)
	first, expired := newMachine(t, replicas[0].Genesis, 6, time.Hour), newMachine(t, replicas[0].Genesis, 7, -time.Second)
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
	if final := expectVersion(t, replicas, 2); final.Site(6).PublicKey != contenders[winner].Key.Public() || !final.Site(7).IsPlanned() {
		t.Errorf("sites %+v and %+v, expected the winner's key and a planned site", final.Site(6), final.Site(7))
	}
}

func TestEnrollmentWaitsForAQuorumAndSaysSo(t *testing.T) {
	replicas := startReplicas(t, 6)
	for _, replica := range replicas[:3] { // both of the site's home relays too
		replica.Stop()
	}
	machine := newMachine(t, replicas[0].Genesis, 6, time.Hour)
	var hasReported atomic.Bool
	machine.OnWait = func(reason string) { hasReported.CompareAndSwap(false, strings.Contains(reason, "no quorum")) }
	waitForErrors := startEnrollments(t, machine)
	daemontest.WaitUntil(t, "the machine reports the missing quorum", hasReported.Load)
	expectVersion(t, replicas[3:], 1)
	replicas[2].Start()
	if err := waitForErrors()[0]; err != nil {
		t.Fatal(err)
	}
	expectVersion(t, replicas[2:], 2)
}
