package cli

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func openCopyingStream(t *testing.T, gateway *daemontest.Gateway) *client.FlowStream {
	t.Helper()
	stream, err := gateway.Client.OpenFlowStreamWithOptions(t.Context(), client.StreamOptions{SupportsSecondPath: true})
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

func TestCommandsShowSecondPathWithGainAndCost(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5, policy.Spec{Name: "video", Redundancy: new(policy.RedundancyAlways)})
	owner, remote := openCopyingStream(t, gateways[2]), openCopyingStream(t, gateways[0])
	waitForOutput := func(commandLine, pattern string) (match []string) {
		t.Helper()
		daemontest.WaitUntil(t, fmt.Sprintf("%q prints %q", commandLine, pattern), func() bool {
			var output strings.Builder
			Execute(t.Context(), append(strings.Fields(commandLine), "--socket", gateways[2].Settings.APISocket), nil, &output, &output)
			match = regexp.MustCompile("(?s)" + pattern).FindStringSubmatch(output.String())
			return match != nil
		})
		return match
	}

	if err := owner.Send(client.NewOpenCommand(1, &pathmeshv1.OpenFlowRequest{Policy: "video", Site: "site-1"})); err != nil {
		t.Fatal(err)
	}
	idText := waitForOutput("flows", `SECOND PATH +COPIES\n(\d+) .* > site-1:.* > site-1:`)[1]
	id, err := parseFlowID(idText)
	if err != nil {
		t.Fatal(err)
	}
	increments := &pathmeshv1.CopyCounters{SavedPackets: 3, SentBytes: 1_240_000, ReceivedBytes: 900}
	if err := owner.Send(client.NewReportCopiesCommands(2, []*pathmeshv1.FlowCopies{{Id: id, Increments: increments}})...); err != nil {
		t.Fatal(err)
	}
	const counters = "3 packets saved, 1.2MB sent, 900B received"
	waitForOutput("flows", counters)
	waitForOutput("explain "+idText, `Redundancy: +always.*Second path: +\w+ > .*Copies: +`+counters+`.* second\n`)
	waitForOutput("status", `Second paths: +1 active, 0 paused\nCopies: +`+counters)
	waitForOutput("policy list", `video [^\n]* always\n`)
	remote.Close()
	waitForOutput("events", `second_path_changed +video flow `+idText+`: dropped `)
}
