package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestOperator runs every configuration command as a user does, against gateway processes.
func TestOperator(t *testing.T) {
	runProcessTests(t, map[string]func(*testing.T, string){
		"init": func(t *testing.T, binary string) {
			checkInit(operatorSession{t: t, binary: binary, directory: t.TempDir()})
		},
		"edits": func(t *testing.T, binary string) {
			session := startOperatorSession(t, binary)
			checkPolicyEdits(session)
			checkPolicyFiles(session)
			checkDryRuns(session)
			checkUnknownOutcomes(session)
			checkOperatorEdits(session)
			checkSiteEdits(session)
			checkPartition(session)
		},
		"replicas": func(t *testing.T, binary string) {
			session := startOperatorSession(t, binary)
			checkReplicaReplacement(session)
			checkVouch(session)
			checkRestore(session)
		},
	})
}

func checkInit(s operatorSession) {
	publicKey := s.generateKey("operator.key")
	s.expectResult("keygen operator.key", exitFailure, "file exists")
	s.expectResult("pubkey operator.key", exitSuccess, publicKey)
	s.writeFile("policies.yaml", "policies: [{name: voice}]")
	s.writeFile("inventory.yaml", "carriers: [{name: isp, network: internet, transport: broadband}]\nreplicas: [a, b, c, d, e]\n"+
		"operators: [{name: alice, public_key: "+publicKey+"}]")
	sites := "site,region,carrier,capacity,public_key\n"
	for name := range strings.SplitSeq("abcde", "") {
		sites += name + "," + name + ",isp,1Gbit," + s.generateKey(name+".key") + "\n"
	}
	const command = "init --inventory inventory.yaml --policies policies.yaml --sites sites.csv"
	s.expectResult("init --inventory inventory.yaml", exitFailure, `inventory.yaml:2: replicas\[0\]: site "a" does not exist`)
	s.writeFile("sites.csv", sites+"a,,dsl,1Mbit\n")
	s.expectResult(command, exitFailure, `sites.csv:7: carrier: carrier "dsl" does not exist`)
	s.writeFile("sites.csv", sites)
	s.expectResult(command, exitFailure, "a, b, c, d, e would have no path to any replica") // none has an endpoint
	s.writeFile("sites.csv", strings.Replace(strings.Replace(sites, "public_key", "public_key,endpoint", 1), "\nb,", ",192.0.2.1:7470\nb,", 1))
	s.expectResult(command, exitSuccess, "version 1 .* 5 sites and 2 policies")
	s.expectResult(command, exitFailure, "genesis.bin already exists")
}

func checkPolicyEdits(s operatorSession) {
	s.expectResult("policy history", exitSuccess, "no edits")
	s.expectResult("policy set payment sla.latency=140ms -m ticket-1", exitSuccess, `150ms -> 140ms\nacknowledged: edit \w+ is version 2`)
	s.selectSite("west-1").expectResult("policy add video match.dscp=af41 --if-version 2", exitSuccess, "is version 3")
	s.expectResult("policy set video priority=2 --if-version 2", exitRefused, "the current version is 3")
	s.expectResult("policy set video cost=latency", exitRefused, `cost: unknown variable "latency"`)
	s.expectResult("policy set missing priority=1", exitRefused, `"missing": does not exist`)
	s.expectResult("policy set video priority", exitFailure, "expected FIELD=VALUE")
	s.expectResult("policy set video priority=1 --key=", exitFailure, "must be signed")
	s.expectResult("policy move video --before payment", exitSuccess, "policy order: video, payment")
	s.expectResult("policy list", exitSuccess, `video +4 +dscp=af41.*payment +0 +- +latency=140ms`)
	s.expectResult("__complete policy delete v", exitSuccess, "video")
	s.expectResult("policy delete video --json", exitSuccess, `"outcome": "EDIT_OUTCOME_ACKNOWLEDGED",\s+"version": "5"`)
	s.expectResult("policy get video --version 3", exitSuccess, `base_version: 3.*dscp: \[af41\]`)
	s.expectResult("policy diff 1 3", exitSuccess, `150ms -> 140ms\n\+ policy video`)
	s.expectResult("policy rollback 99", exitRefused, "version 99 does not exist")
	s.expectResult("policy rollback 1", exitSuccess, "140ms -> 150ms.*is version 6")
	s.expectResult("policy diff 1", exitSuccess, "versions 1 and 6 have the same policies")
	s.expectResult("policy history -n 0", exitSuccess,
		`^version 6 .*rollback to version 1.*version 2  20\S+Z  by \w+.*ticket-1.*150ms -> 140ms\n$`)
	s.waitForOutput("policy status", `SITES\n6 +8 `)
}

func checkPolicyFiles(s operatorSession) {
	exported := s.expectResult("policy get", exitSuccess, "^base_version: 6")
	s.writeFile("policies.yaml", exported)
	s.expectResult("policy validate -f policies.yaml", exitSuccess, "valid: 2 policies")
	s.expectResult("policy apply -f policies.yaml", exitSuccess, "no changes")
	s.expectResult("policy set payment priority=1", exitSuccess, "is version 7")
	for _, latency := range []string{"130ms", "160ms"} {
		s.writeFile("policies.yaml", strings.Replace(exported, "150ms", latency, 1)+"  - name: backup\n")
		s.expectResult("policy diff -f policies.yaml", exitSuccess, " -> "+latency)
		s.expectResult("policy apply -f policies.yaml", exitSuccess, " -> "+latency+".*kept these edits.*priority: 0 -> 1.*acknowledged")
	}
	s.writeFile("policies.yaml", strings.Replace(exported, "priority: 0", "priority: 2", 1))
	s.expectResult("policy apply -f policies.yaml", exitRefused, `priority is "2" in the file, but now "1" \(version 7, by `)
	s.expectResult("policy get payment", exitSuccess, "priority: 1.*160ms")
	s.expectResult("policy apply -f policies.yaml --force", exitSuccess, "priority: 1 -> 2.*kept 1 policy that the file omits")
	s.expectResult("policy apply -f policies.yaml --prune", exitSuccess, "^- policy backup\nacknowledged")
	s.writeFile("invalid.yaml", "policies:\n  - name: payment\n    sla: {latency: 80}\n")
	s.expectResult("policy apply -f invalid.yaml", exitRefused, `invalid.yaml:3: policies\[0\].sla.latency: invalid duration`)
	s.writeFile("large.yaml", strings.Repeat("# comment\n", 1<<20))
	s.expectResult("policy apply -f large.yaml", exitRefused, "exceeds the maximum")
}

func checkDryRuns(s operatorSession) {
	history := s.expectResult("policy history", exitSuccess, "")
	s.waitForOutput("policy set payment transports=broadband --dry-run --key=",
		`mpls > .* isp > .*[1-9]\d* live flows? would move and 0 would lose`)
	s.waitForOutput("site set east-1 --unset uplinks.mpls --dry-run", `mpls > .* isp > .*would move and 0 would lose`)
	s.writeFile("cellular.yaml", strings.Replace(s.expectResult("policy get", exitSuccess, ""), "priority: 2", "transports: [cellular]", 1))
	s.waitForOutput("policy apply -f cellular.yaml --dry-run", `NO PATH.* 0 live flows would move and [1-9]\d* would lose every path`)
	s.expectResult("policy history", exitSuccess, "^"+regexp.QuoteMeta(history))
}

func checkUnknownOutcomes(s operatorSession) {
	for deliversRequest, expectedLookUpExitCode := range map[bool]int{true: exitSuccess, false: exitUnknown} {
		output := s.startLossyProxy(deliversRequest).expectResult("policy add once", exitUnknown, "may or may not commit")
		id, other := regexp.MustCompile(`edit retry (\w+)`).FindStringSubmatch(output)[1], s.selectSite("west-1")
		other.expectResult("edit status "+id, expectedLookUpExitCode, id)
		acknowledgement := other.expectResult("edit retry "+id, exitSuccess, "acknowledged")
		s.expectResult("policy delete once", exitSuccess, "")
		s.expectResult("edit retry "+id, exitSuccess, acknowledgement)
		s.expectResult("policy get once", exitFailure, "does not exist")
	}
}

func checkOperatorEdits(s operatorSession) {
	publicKey := s.generateKey("bob.key")
	s.expectResult("policy set default priority=5 --key bob.key", exitRefused, "not authorized")
	s.expectResult("operator add bob public_key="+s.generateKey("old.key"), exitSuccess, "")
	s.expectResult("operator set bob public_key="+publicKey, exitSuccess, "")
	s.expectResult("operator list", exitSuccess, "bob +"+publicKey)
	s.expectResult("policy set default priority=5 --key old.key", exitRefused, "not authorized")
	s.expectResult("policy set default priority=5 --key bob.key", exitSuccess, "")
	s.expectResult("policy history -n 1", exitSuccess, "by bob")
	s.expectResult("operator revoke bob", exitSuccess, "- operator bob")
	s.selectSite("west-1").expectResult("policy set default priority=6 --key bob.key", exitRefused, "not authorized")
}

func checkSiteEdits(s operatorSession) {
	s.writeFile("sites.csv", "Site;Region;Public key;Carrier;Capacity\r\ndepot-1;east;"+s.generateKey("depot-1.key")+";dsl;20 Mbit\r\n")
	s.expectResult("site import sites.csv", exitRefused, `sites.csv:2: carrier: carrier "dsl" does not exist`)
	s.expectResult("carrier add dsl network=internet transport=broadband", exitSuccess, "")
	s.expectResult("carrier list", exitSuccess, "dsl +internet +broadband")
	s.expectResult("site import sites.csv", exitSuccess, `\+ site depot-1.*acknowledged`)
	s.expectResult("site import sites.csv", exitSuccess, "no changes")
	s.expectResult("site add depot-2 region=island uplinks.isp.capacity=1Gbit public_key="+s.generateKey("depot-2.key"), exitSuccess, "")
	s.expectResult("site set depot-2 uplinks.isp.capacity=2Gbit prefixes=fd00::/64", exitSuccess, "1Gbit -> 2Gbit")
	s.expectResult("site get depot-2", exitSuccess, "region: island.*fd00::/64.*capacity: 2Gbit")
	s.expectResult("service add archive sites=depot-1", exitSuccess, "")
	s.expectResult("site revoke depot-1", exitRefused, `service "archive" requires at least one site`)
	s.expectResult("service set archive sites=depot-1,depot-2", exitSuccess, "")
	s.expectResult("site revoke dc-east", exitRefused, "a replica cannot be revoked")
	s.expectResult("site revoke depot-1 east-2 --allow removed-prefixes", exitSuccess, "")
	s.expectResult("service list", exitSuccess, "archive +depot-2 ")
	s.expectResult("service delete archive", exitSuccess, "- service archive")
	s.expectResult("site list", exitSuccess, `dc-east +east +replica,relay.*east-1 [^\n]*\nwest-1 [^\n]*\ndepot-2 `)
	s.selectSite("east-2").waitForOutput("replica status", "(unreachable.*){5}")
}

func checkPartition(s operatorSession) {
	majority := s.selectSite("west-1")
	s.injectFault("partition --side names=east-1")
	majority.expectResult("policy set payment labels.side=majority", exitSuccess, "")
	majority.waitForOutput("policy status", `\nunknown +\d+ +[^\n]*east-1`)
	s.expectResult("policy set payment labels.side=minority", exitRefused, "no quorum")
	s.expectResult("policy rollback 1", exitRefused, "history is unavailable")
	s.expectResult("policy get payment", exitSuccess, "name: payment")
	s.injectFault("heal")
	s.waitForOutput("policy get payment", "side: majority")
}

func checkReplicaReplacement(s operatorSession) {
	s.expectResult("replica replace east-1 relay=true", exitFailure, "is not a replica")
	s.injectFault("kill --sites name=dc-center --disk empty")
	s.waitForOutput("replica status", "dc-center +center +unreachable")
	s.waitForVoters(4)
	s.expectResult("replica replace dc-center public_key="+s.generateKey("replacement.key"), exitSuccess, "is version 2")
	s.expectResult("export-genesis --output genesis", exitFailure, "already exists")
	s.expectResult("export-genesis --output genesis --force", exitSuccess, "version 2 of mesh")
	if err := os.Rename(filepath.Join(s.directory, "replacement.key"), filepath.Join(s.directory, "sites/dc-center/gateway.key")); err != nil {
		s.t.Fatal(err)
	}
	s.injectFault("heal")
	s.waitForVoters(5)
}

func checkVouch(s operatorSession) {
	s.expectResult("replica vouch", exitFailure, "not one of the five replicas")
	s.injectFault("kill --sites name=dc-center")
	s.injectFault("kill --sites names=dc-north,dc-south --reboot --for 1s")
	// A leader that has not yet stepped down refuses the edit with its own reason.
	s.waitForOutput("replica status", "(  voter  .*){2}(  recovering  .*){2}")
	s.expectResult("policy set payment priority=1", exitRefused, "vouch")
	s.selectSite("dc-north").expectResult("replica vouch", exitSuccess, "vouched")
	s.waitForVoters(4)
	s.expectResult("policy set payment priority=1", exitSuccess, "is version 3")
	s.injectFault("heal")
	s.waitForVoters(5)
}

func checkRestore(s operatorSession) {
	s.injectFault("kill --sites role=replica --disk empty --for 1s")
	s.waitForOutput("replica status", `(  recovering  [^\n]*restore.*){5}`)
	s.expectResult("policy set payment priority=2", exitRefused, "restore")
	s.selectSite("dc-east").expectResult("replica restore", exitSuccess, "restored")
	s.waitForVoters(5)
	s.expectResult("policy set payment priority=2", exitSuccess, `priority: 1 -> 2.*is version \d{4,}`)
	s.expectResult("policy history", exitSuccess, "source: restore of version 3\n")
}
