package replica

import (
	"fmt"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

type replyRecorder struct {
	gossip.Network
	lastMessage string
}

func (r *replyRecorder) SendReliable(_ mesh.Time, _ mesh.SiteID, message []byte) {
	r.lastMessage = string(message)
}

func TestRetryOfAnEditWithAnEvictedOutcomeIsNotProposed(t *testing.T) {
	state := newStateMachine(configtest.New(t, 5))
	edit := configtest.SignEdit(t, state.config, "first", configtest.ParseOperations(t, "set policy a priority=1")...)
	state.applyEdit(edit)
	reason := strings.Repeat("x", 1024)
	for index := range maxOutcomeBytes/len(reason) + 1000 {
		state.appendOutcome(&editOutcome{ID: config.EditID(fmt.Sprint("refused-", index)), Reason: reason})
	}
	network := &replyRecorder{}
	m := &member{state: decodeTestState(t, encodeTestState(t, state)), replica: &Replica{}}
	m.replica.options.Network = network
	retry := &editSubmission{request: &wire.EditRequest{}, requester: requester{site: 1}, edit: edit}
	if !retry.answerWithoutProposal(0, m) || !strings.Contains(network.lastMessage, "no longer keep the outcome") {
		t.Errorf("reply is %q, expected one that reports the evicted outcome", network.lastMessage)
	}
	for index := range 1000 {
		if id := config.EditID(fmt.Sprint("new-", index)); m.state.evictedIDs.mayContain(id) {
			t.Errorf("ID %q counts as evicted", id)
		}
	}
}
