package query

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/preview"
)

func getTestCounts(site mesh.SiteID) preview.Counts { return preview.Counts{Cut: uint32(site % 4)} }

func (n *testNetwork) collectPreview(t *testing.T, operator config.PublicKey, signer config.PrivateKey) (result *PreviewResult) {
	t.Helper()
	for _, node := range n.nodes[1:] {
		node.SetPreviewHandler(func(_ *preview.Request, reply func(mesh.Time, preview.Counts)) bool {
			reply(n.now, getTestCounts(node.site))
			return true
		})
	}
	payload := make([]byte, preview.MaxPayloadSize)
	request := preview.Request{Payload: payload, Operator: operator, Signature: preview.SignPayload(signer, payload)}
	n.nodes[originSite].CollectPreview(n.now, request, func(collected *PreviewResult) { result = collected })
	n.runUntil(t, 5*time.Second, func() bool { return result != nil })
	return result
}

func TestPreviewCountsExactlyTheSitesThatCanAnswer(t *testing.T) {
	const stoppedSite, catchingUpSite, olderSite = 101, 102, 103
	network := newTestNetwork(configtest.New(t, 3000))
	network.nodes[stoppedSite].isStopped, network.nodes[catchingUpSite].isCatchingUp = true, true
	delete(network.nodes[olderSite].responders, kindPreview)
	result := network.collectPreview(t, configtest.OperatorKey().Public(), configtest.OperatorKey())
	for _, node := range network.nodes[1:] {
		canAnswer := node.site < stoppedSite || node.site > olderSite
		if result.Answered.Contains(node.site) != canAnswer || canAnswer && result.Counts[node.site] != getTestCounts(node.site) {
			t.Fatalf("site %d: answered %t with %+v, expected %t with %+v",
				node.site, result.Answered.Contains(node.site), result.Counts[node.site], canAnswer, getTestCounts(node.site))
		}
	}
	if origin := network.nodes[originSite]; origin.sentCount > 10 || origin.receivedByteCount > 32<<10 {
		t.Errorf("the origin sent %d messages and received %d bytes, expected at most 10 and 32 KiB", origin.sentCount, origin.receivedByteCount)
	}
}

func TestPreviewNeedsAnOperatorsSignature(t *testing.T) {
	siteKey := configtest.SiteKey(originSite)
	for name, claimed := range map[string]config.PublicKey{"no operator": siteKey.Public(), "wrong signature": configtest.OperatorKey().Public()} {
		if count := newTestNetwork(configtest.New(t, 8)).collectPreview(t, claimed, siteKey).Answered.Count(); count != 0 {
			t.Errorf("%s: %d sites answered, expected 0", name, count)
		}
	}
}

func TestPreviewsBeyondEveryRateLimitEnd(t *testing.T) {
	const previewCount = 100
	network := newTestNetwork(configtest.New(t, 8))
	var results []*PreviewResult
	for range previewCount {
		network.nodes[originSite].CollectPreview(network.now, preview.Request{}, func(result *PreviewResult) { results = append(results, result) })
	}
	network.runUntil(t, 5*time.Second, func() bool { return len(results) == previewCount })
	network.runFor(burstSeconds * time.Second)
	if count := network.collectPreview(t, configtest.OperatorKey().Public(), configtest.OperatorKey()).Answered.Count(); count != 8 {
		t.Errorf("%d sites answered after a pause, expected 8", count)
	}
}
