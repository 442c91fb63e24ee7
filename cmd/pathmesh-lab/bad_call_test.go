package main

import (
	"fmt"
	"regexp"
	"time"
)

const callSource = "10.200.0.5:5004"

// openCall opens a call from caller to callee that may use only the direct private path, so that it cannot move.
func openCall(s operatorSession, caller, callee string) (flowID string) {
	s.waitForVoters(5)
	// Sites without a private uplink have no path under this policy, but they open no such flow.
	s.commitEdit("policy add private-call priority=1 transports=private allow_relay=false sla.loss=1% --allow stranded-sites")
	s = s.selectSite(caller)
	s.waitForOutput("policy list", "private-call")
	output := s.expectResult(fmt.Sprintf(
		"flow open --policy private-call --site %s --rate 96kbit --protocol udp --source %s --destination 10.201.0.9:5004",
		callee, callSource), exitSuccess, `path: +mpls > `)
	return regexp.MustCompile(`id: +(\d+)`).FindStringSubmatch(output)[1]
}

// checkBadCall ends the call of openCall once it has suffered from loss on the caller's carrier, and has s explain it afterwards.
func checkBadCall(s operatorSession, caller, callee, flowID string) {
	explanation := fmt.Sprintf(`udp %s > [^\n]*, policy private-call\n[^\n]* on mpls > %s:mpls: out of SLA for \d+s\n[^\n]*\n`+
		` +What: +[^\n]*loss [\d.]+%% [^\n]*\n +Where: +the (local uplink|carrier of) mpls [^\n]*\n`+
		` +Stayed because: +no other permitted path was alive\n`, callSource, callee)
	atCaller := s.selectSite(caller)
	atCaller.waitForOutput("history "+callSource, explanation)
	callTime := time.Now().UTC()
	atCaller.expectResult("flow close "+flowID, exitSuccess, "")
	s.expectResult(fmt.Sprintf("history %s --at %s --gateway %s", callSource, callTime.Format(time.RFC3339), caller), exitSuccess, explanation)
}
