package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

func TestFirstReplyHasACopy(t *testing.T) {
	t.Parallel()
	const paymentPort, connectionCount = 8583, 300
	payment := newPortPolicy("payment", 0, paymentPort)
	payment.AllowRelay = new(false)
	m := newMesh(t, meshOptions{policies: []policy.Spec{payment}})
	m.disableSegmentationOffload()
	m.server.delayReceives("isp", 5*time.Millisecond) // The SYN arrives first on the lossy line.
	m.startCalls("voice", newVoiceOptions(serverIPv4))[0].waitForCopies()
	m.server.host.serveConnections(paymentPort)
	m.failUplink(clientSite, "mpls", "numgen random mod 20 == 0")
	for range connectionCount {
		m.client.host.runInside(func() error {
			connection, err := net.DialTimeout("tcp", fmt.Sprint(serverIPv4, ":", paymentPort), time.Minute)
			if err != nil {
				return err
			}
			return connection.Close()
		})
	}
	counter := strings.Fields(m.client.host.runScript("nstat --ignore --noupdate --zeros TcpExtTCPSynRetrans | tail -n 1"))
	if counter[1] != "0" {
		t.Errorf("%s SYNs of %d connections were retransmitted, expected none", counter[1], connectionCount)
	}
}
