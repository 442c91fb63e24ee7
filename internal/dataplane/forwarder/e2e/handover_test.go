package e2e

import (
	"encoding/binary"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// numberedCall sends a numbered packet to an echo every 5 ms.
type numberedCall struct {
	mutex      sync.Mutex
	echoCounts []int // by number
}

func (m *testMesh) startNumberedCall() *numberedCall {
	return m.startNumberedCallBetween(m.client, m.server)
}

func (m *testMesh) startNumberedCallBetween(caller, callee *testSite) *numberedCall {
	var connection net.Conn
	callee.host.serveEcho(voicePort)
	caller.host.runInside(func() (err error) {
		connection, err = net.Dial("udp", fmt.Sprintf("10.0.%d.2:%d", callee.id, voicePort))
		return err
	})
	m.tb.Cleanup(func() { _ = connection.Close() })
	call := new(numberedCall)
	go func() {
		for range time.Tick(5 * time.Millisecond) {
			call.mutex.Lock()
			packet := binary.BigEndian.AppendUint32(nil, uint32(len(call.echoCounts)))
			call.echoCounts = append(call.echoCounts, 0)
			call.mutex.Unlock()
			if _, err := connection.Write(packet); isClosedError(err) {
				return
			}
		}
	}()
	go func() {
		for packet := make([]byte, 4); ; {
			_, err := connection.Read(packet)
			if isClosedError(err) {
				return
			} else if err == nil {
				call.mutex.Lock()
				call.echoCounts[binary.BigEndian.Uint32(packet)]++
				call.mutex.Unlock()
			}
		}
	}()
	return call
}

// waitForEcho returns the number of a packet that was sent after the call, and has been echoed.
func (c *numberedCall) waitForEcho(tb testing.TB) (number int) {
	tb.Helper()
	c.mutex.Lock()
	number = len(c.echoCounts) + 100
	c.mutex.Unlock()
	waitUntil(tb, "an echo", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for ; number < len(c.echoCounts)-20; number++ {
			if c.echoCounts[number] > 0 {
				return true
			}
		}
		return false
	})
	return number
}

// checkLossless fails unless each packet during restart is echoed once. The peer drops the few that it
// has numbered for the previous process when the next one's handshake completes.
func (c *numberedCall) checkLossless(tb testing.TB, description string, restart func()) {
	tb.Helper()
	const maxLostCount = 2
	first := c.waitForEcho(tb)
	restart()
	last := c.waitForEcho(tb)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	packetsByEchoCount := map[int]int{}
	for _, count := range c.echoCounts[first:last] {
		packetsByEchoCount[min(count, 2)]++
	}
	if packetsByEchoCount[0] > maxLostCount || packetsByEchoCount[2] > 0 {
		tb.Errorf("%s: %d packets lost and %d duplicated, expected at most %d and 0",
			description, packetsByEchoCount[0], packetsByEchoCount[2], maxLostCount)
	}
}

// installProgram replaces the client's own executable, which starts with its first call.
func (m *testMesh) installProgram(source string) {
	path := filepath.Join(m.client.directory, "pathmesh")
	m.client.gateway.runScript("cp %q %q.new; mv %[2]q.new %[2]q", source, path)
	m.client.commandPrefix = fmt.Sprintf(`sh -c 'shift; exec %s "$@"' -`, path)
}

func TestRestartInPlaceLosesNoPacketAndSurvivesABadProgram(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.installProgram(m.program)
	m.client.settings["routes"] = "{export_table: 111}"
	m.startDaemons()
	isExported := func(table int) bool {
		return strings.Contains(m.client.gateway.runScript("ip route show table all 10.0.3.0/24"), fmt.Sprint(" table ", table, " "))
	}
	waitUntil(t, "the export to table 111", func() bool { return isExported(111) })
	call := m.startNumberedCall()
	m.client.settings["routes"] = "{export_table: 112}"
	m.writeSettings(m.client)
	for _, site := range []*testSite{m.client, m.server} {
		call.checkLossless(t, fmt.Sprint("restart of site ", site.id), func() { m.restartInPlace(site, "gateway started") })
	}
	waitUntil(t, "the export to table 112 alone", func() bool { return isExported(112) && !isExported(111) })

	// This program passes the check, and fails after it has taken the inheritance: only its own read of the settings gets an invalid file.
	script := filepath.Join(m.client.directory, "bad-program")
	m.client.gateway.runScript(`cat > %q <<'END'
#!/bin/sh
[ "$1" = run ] || exit 0
mv "$3" "$3.good"; mkfifo "$3"
{ mv "$3.good" "$3"; echo 'unknown_field: 1'; } > "$3" &
exec %q run --config "$3"
END
		chmod +x %[1]q`, script, m.program)
	m.installProgram(script)
	m.restartInPlace(m.client, "the previous program resumes")
	call.waitForEcho(t)
}

// The handshakes take several round trips here, during which only the inherited sessions carry the call.
func TestRestartInPlaceLosesNoPacketBehindANATOrAtARelay(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.disableSegmentationOffload()
	caller, callee := m.sites[internetOnlySite], m.sites[privateOnlySite]
	m.insertLine(caller, lineRates{100 * units.Mbit, 100 * units.Mbit, lineBuffer}, lineConditions{roundTrip: 2 * lineRoundTrip})
	m.startDaemons()
	call := m.startNumberedCallBetween(caller, callee)
	for _, site := range []*testSite{caller, callee, m.sites[1], m.sites[2]} {
		call.checkLossless(t, fmt.Sprint("restart of site ", site.id), func() { m.restartInPlace(site, "gateway started") })
	}
}
