package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

// TestHarmfulEdits checks each way in which one edit could disable a mesh, against gateway processes.
// The checks of a group share a cluster, and each also runs alone.
func TestHarmfulEdits(t *testing.T) {
	type check struct {
		name string
		run  func(operatorSession)
	}
	runChecks := func(checks ...check) func(*testing.T, string) {
		return func(t *testing.T, binary string) {
			session := startOperatorSession(t, binary)
			for _, entry := range checks {
				t.Run(entry.name, func(t *testing.T) {
					session.t = t
					entry.run(session)
				})
			}
		}
	}
	runProcessTests(t, map[string]func(*testing.T, string){
		"refusals": runChecks(
			check{
				"replica-endpoints",
				checkReplicaEndpoints,
			},
			check{"default-route", checkDefaultRoute},
			check{"takeover", checkAddressTakeover},
			check{
				"transport",
				checkMissingTransport,
			},
			check{"shared-endpoint", checkSharedEndpoint},
			check{"address-family", checkAddressFamily},
			check{"shadowed", checkShadowedPolicy},
			check{"normal-forms", checkNormalForms},
			check{"yaml-tag", checkYAMLTag},
			check{"blank-value", checkBlankValue},
			check{"api", checkSelfSignedEdit},
			check{"rollback", checkInventoryRollback},
			check{"revert", checkRevert},
			check{"operator-key", checkOnlyOperatorKey},
		),
		"import": runChecks(check{"rollback", checkRollbackOfLargeImport}),
		"timers": runChecks(check{"confirmation", checkConfirmation}, check{"expiry", checkExpiryAcrossRestart}),
	})
}

// expectRefusal checks that both the dry run of an edit and the edit itself are refused.
func (s operatorSession) expectRefusal(arguments, pattern string) {
	s.t.Helper()
	s.expectResult(arguments+" --dry-run", exitRefused, pattern)
	s.expectResult(arguments, exitRefused, pattern)
}

// commitEdit returns the version that the edit creates.
func (s operatorSession) commitEdit(arguments string) string {
	s.t.Helper()
	return regexp.MustCompile(`is version (\d+)`).FindStringSubmatch(s.expectResult(arguments, exitSuccess, `is version \d+`))[1]
}

func checkReplicaEndpoints(s operatorSession) {
	sites := "site,region,public_key,carrier,capacity,endpoint\n"
	for index, region := range []string{"east", "west", "north", "south", "center"} {
		sites += fmt.Sprintf("dc-%s,,,mpls,1Gbit,127.0.9.%d:9\n,,,isp,1Gbit,127.0.8.%[2]d:9\n", region, index+1)
	}
	s.writeFile("replicas.csv", sites)
	s.expectRefusal("site import --update replicas.csv", "replicas dc-east, dc-west, dc-north, dc-south, dc-center at once")
}

func checkDefaultRoute(s operatorSession) {
	s.expectRefusal("site set dc-east prefixes=0.0.0.0/0", `--allow covered-endpoints.*0.0.0.0/0 of site "dc-east" would contain`)
}

func checkAddressTakeover(s operatorSession) {
	s.commitEdit("site set east-2 prefixes=10.2.0.0/24")
	s.expectRefusal("site set west-1 prefixes=10.2.0.128/25", `--allow address-takeover.* from 10.2.0.0/24 of site "east-2"`)
	s.expectResult("site set west-1 prefixes=10.2.0.128/25 --allow stranded-sites", exitRefused, "address-takeover")
	s.expectResult("site set west-1 prefixes=10.2.0.128/25 --allow address-takeover", exitSuccess, "hazard address-takeover.*acknowledged")
}

func checkMissingTransport(s operatorSession) {
	s.expectRefusal("policy set payment transports=cellular", "under policy payment, dc-east, .*west-1 would lose every path")
}

func checkSharedEndpoint(s operatorSession) {
	sites := "site,region,carrier,capacity,endpoint,public_key\n"
	for index := range 50 {
		sites += fmt.Sprintf("depot-%d,east,isp,1Mbit,127.0.7.1:9,%v\n", index, config.GeneratePrivateKey().Public())
	}
	s.writeFile("depots.csv", sites)
	s.expectRefusal("site import depots.csv", "127.0.7.1:9 would be the endpoint of depot-0/isp, .* and 42 more")
}

func checkAddressFamily(s operatorSession) {
	s.expectRefusal("site set west-1 uplinks.mpls.endpoint=[::1]:9", "west-1/mpls is an IPv6")
}

func checkShadowedPolicy(s operatorSession) {
	s.commitEdit("policy add web match.dst_ports=80-443")
	s.expectRefusal("policy add https match.dst_ports=443", `policy "https" would match no flow, because all of its flows match web first`)
	s.commitEdit("policy add https match.dst_ports=443 --before web")
	s.expectRefusal("policy move web --before https", `policy "https" would match no flow`)
}

func checkNormalForms(s operatorSession) {
	s.commitEdit("site set east-2 region=Z\u00fcrich")
	s.commitEdit("site set west-1 region=Zu\u0308rich")
	s.expectResult("site get west-1", exitSuccess, "region: Z\u00fcrich\n")
}

func checkYAMLTag(s operatorSession) {
	s.writeFile("tag.yaml", "policies:\n  - name: bulk\n    transports: [! private]\n")
	s.expectRefusal("policy apply -f tag.yaml", `tag.yaml:3: policies\[0\].transports\[0\]: "!" is a YAML tag`)
}

func checkBlankValue(s operatorSession) {
	s.writeFile("blank.yaml", "policies:\n  - name: video\n    sla:\n      latency:\n      loss: 1%\n")
	s.expectRefusal("policy apply -f blank.yaml", `blank.yaml:4: policies\[0\].sla.latency: value is blank`)
}

// checkSelfSignedEdit submits a harmful edit through the API without planning it.
func checkSelfSignedEdit(s operatorSession) {
	requireSuccess := func(err error) {
		s.t.Helper()
		if err != nil {
			s.t.Fatal(err)
		}
	}
	key, err := config.ReadKeyFile(filepath.Join(s.directory, "operator.key"))
	requireSuccess(err)
	genesis, err := config.ReadGenesisFile(filepath.Join(s.directory, "genesis"))
	requireSuccess(err)
	gateway := client.New(s.socket)
	defer gateway.Close()
	for _, isRetry := range []bool{false, true} {
		operations := configtest.ParseOperations(s.t, "update policy default transports=cellular")
		edit, err := genesis.SignEdit(key, config.Edit{ID: config.NewEditID(), Operations: operations})
		requireSuccess(err)
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: isRetry}
		response, err := gateway.Config.SubmitEdit(s.t.Context(), request)
		requireSuccess(err)
		if result := response.Result; result.Outcome != pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED ||
			!strings.Contains(result.Reason, "stranded") {
			s.t.Errorf("retry %v: result is %v, expected a refusal for stranded sites", isRetry, result)
		}
	}
}

func checkInventoryRollback(s operatorSession) {
	version := s.commitEdit("site set east-2 prefixes=10.3.0.0/24 --allow removed-prefixes")
	s.commitEdit("site set east-2 prefixes=10.4.0.0/24 --unset uplinks.isp --allow removed-prefixes")
	s.expectResult("policy rollback --allow removed-prefixes "+version, exitSuccess, "10.4.0.0/24 -> 10.3.0.0/24.*acknowledged")
	s.expectResult("site get east-2", exitSuccess, `prefixes: \[10.3.0.0/24\].*carrier: isp`)
	s.expectResult("policy history -n 2", exitSuccess, `rollback to version.*10.3.0.0/24 -> 10.4.0.0/24.*capacity: 50Mbit -> \(unset\)`)
}

func checkRollbackOfLargeImport(s operatorSession) {
	sites := []byte("site,region,public_key,prefixes,uplink,carrier,capacity,nat,metered\n")
	for index := range 3000 {
		sites = fmt.Appendf(sites, "depot-%d,east,%v,10.%d.%d.0/24,mpls,mpls,10Mbit,yes,\n,,,,isp,isp,50Mbit,yes,\n,,,,lte,isp,20Mbit,yes,yes\n",
			index, config.GeneratePrivateKey().Public(), 100+index/256, index%256)
	}
	s.writeFile("depots.csv", string(sites))
	initialSites := s.expectResult("site list", exitSuccess, "")
	s.commitEdit("site import depots.csv")
	const rollback = "policy rollback 1 --allow stranded-sites,removed-prefixes"
	s.expectResult("policy rollback 1", exitRefused, "--allow removed-prefixes,stranded-sites")
	s.expectResult(rollback+" --if-version 2", exitRefused, "the current version is")
	s.commitEdit(rollback)
	s.selectSite("west-1").waitForOutput("site list", "^"+regexp.QuoteMeta(initialSites)+"$")
	// The history has the old values of every site, and later rollbacks must read them.
	s.commitEdit("policy set payment priority=1")
	s.expectResult("policy rollback 1", exitSuccess, "^~ policy payment\n    priority: 1 -> 0\nacknowledged")
}

func checkRevert(s operatorSession) {
	version := s.commitEdit("service set payments sites=dc-north prefixes=10.200.0.0/24")
	s.commitEdit("service set payments prefixes=10.201.0.0/24 --allow removed-prefixes")
	s.expectResult("edit revert "+version, exitSuccess, `sites: dc-north -> dc-north,dc-south\nnot restored: .* prefixes was changed`)
	s.expectResult("service list", exitSuccess, "dc-north,dc-south +10.201.0.0/24")
	s.expectResult("edit revert "+s.commitEdit("site revoke west-1 --allow removed-prefixes"), exitRefused, "never restores a key")
}

func checkOnlyOperatorKey(s operatorSession) {
	name := regexp.MustCompile(`\n(\S+) +pmpub1_`).FindStringSubmatch(s.expectResult("operator list", exitSuccess, "pmpub1_"))[1]
	replacement := fmt.Sprintf("operator set %s public_key=%s", name, s.generateKey("new.key"))
	s.expectRefusal(replacement, "no remaining key is known to work")
	s.commitEdit("operator add bob public_key=" + s.generateKey("lost.key"))
	s.expectRefusal("operator revoke "+name+" --allow all", "no remaining key is known to work")
	s.generateKey("wrong.key")
	s.expectRefusal(replacement+" --successor-key wrong.key", "belongs to no operator")
	s.commitEdit(replacement + " --successor-key new.key")
	if err := os.Rename(filepath.Join(s.directory, "new.key"), filepath.Join(s.directory, "operator.key")); err != nil {
		s.t.Fatal(err)
	}
	s.commitEdit("operator revoke bob")
}

func checkConfirmation(s operatorSession) {
	version := s.commitEdit("policy set payment priority=1 --confirm-within 5m")
	s.expectResult("edit unconfirmed", exitSuccess, "\n"+version+" .* 5m0s")
	s.selectSite("west-1").commitEdit("edit confirm " + version)
	s.waitForOutput("edit unconfirmed", `WITHIN\n$`)
	s.expectResult("policy get payment", exitSuccess, "priority: 1")
}

func checkExpiryAcrossRestart(s operatorSession) {
	const timeout = 8 * time.Second
	startTime := time.Now()
	version := s.commitEdit(fmt.Sprint("site set east-2 prefixes=10.5.0.0/24 uplinks.mpls.capacity=1Mbit --allow all --confirm-within ", timeout))
	s.commitEdit("site set east-2 prefixes=10.6.0.0/24 --allow removed-prefixes")
	s.injectFault("kill --sites role=replica --for 1s")
	s.waitForOutput("site get east-2", `prefixes: \[10.6.0.0/24\].*carrier: mpls[\s,]+capacity: 50Mbit`)
	if elapsed := time.Since(startTime); elapsed < timeout {
		s.t.Errorf("the edit was reverted after %v, expected at least %v", elapsed, timeout)
	}
	s.expectResult(
		"policy history -n 1",
		exitSuccess,
		"by the replicas.*automatic revert of version "+version+".*capacity: 1Mbit -> 50Mbit\n$",
	)
	s.expectResult("edit confirm "+version, exitRefused, "does not await confirmation")
}
