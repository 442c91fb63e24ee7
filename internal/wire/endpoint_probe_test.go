package wire

import (
	"net/netip"
	"testing"
)

func FuzzParseEndpointProbe(f *testing.F) {
	f.Add(AppendEndpointProbe(nil, MessageEndpointProbe, EndpointProbe{SendTime: 1, Source: netip.MustParseAddrPort("192.0.2.1:7470")}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if probe, err := ParseEndpointProbe(message); err == nil {
			if again, err := ParseEndpointProbe(AppendEndpointProbe(nil, MessageEndpointEcho, probe)); err != nil || again != probe {
				t.Errorf("probe %+v and error %v, expected %+v", again, err, probe)
			}
		}
	})
}
