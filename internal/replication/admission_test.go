package replication_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestLeaderReviewsEveryEditWhileOneAwaitsConfirmation(t *testing.T) {
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 40 * time.Millisecond { // in review, proposed, applied
		c := newCluster(t, 6)
		leader, _ := c.waitForLeader()
		leader.startEdit(c.signDraft(config.Edit{ConfirmWithin: units.Duration(time.Minute)}, "update policy payment priority=5"))
		c.runFor(delay)
		checkResult(t, leader.submitEdit(c.signDraft(config.Edit{}, "update policy payment priority=5")), replication.OutcomeRefused, "edit confirm 2")
	}
}

func TestLeaderRefusesAnEditThatNamesManyUplinksWithoutApplyingIt(t *testing.T) {
	c := newCluster(t, 6)
	c.waitForLeader()
	var changes strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&changes, " uplinks.u%d.nat=true", index)
	}
	for _, submit := range []func(*config.Edit) replication.EditResult{c.branch().submitEdit, c.branch().retryEdit} {
		checkResult(t, submit(c.signDraft(config.Edit{}, "update site site-6"+changes.String())), replication.OutcomeRefused, "name 1000 uplinks")
	}
}

func TestLargeEditIsForwardedToAnUnreachableLeader(t *testing.T) {
	c := newCluster(t, 6)
	leader, _ := c.waitForLeader()
	c.filter = func(from, to *node, _ wire.ConfigMessage) bool { return from != c.branch() || to != leader }
	edit := c.signDraft(config.Edit{}, "update policy payment"+strings.Repeat(" labels.a="+strings.Repeat("x", 100), 5000))
	checkResult(t, c.branch().submitEdit(edit), replication.OutcomeAcknowledged, "")
}

func TestReviewSeesAProposalOfAnyAge(t *testing.T) {
	c := newCluster(t, 7)
	leader, _ := c.waitForLeader()
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool { // heartbeats pass, and the entries do not
		_, isRaft := message.(*wire.RaftMessage)
		return !isRaft || !strings.Contains(string(wire.EncodeConfigMessage(message)), `"operations"`)
	}
	leader.startEdit(c.signDraft(config.Edit{}, "update site site-6 prefixes=10.0.6.0/24,10.50.0.0/16"))
	c.runFor(16 * time.Second) // its gateway sends further copies for 4.5 s
	leader.startEdit(c.signDraft(config.Edit{}, "update policy payment priority=5"))
	c.runFor(time.Second)
	if version := leader.getVersion(); version != 1 {
		t.Fatalf("version is %d, expected 1 with both edits in flight", version)
	}
	takeover := c.signDraft(config.Edit{}, "update site site-7 prefixes=10.0.7.0/24,10.50.1.0/24")
	checkResult(t, leader.submitEdit(takeover), replication.OutcomeRefused, "address-takeover")
}
