package configtest

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The segments of NewWithSegments.
const (
	CardSegment mesh.SegmentID = 1 + iota
	GuestSegment
)

// NewWithSegments is NewWithAddressSpace at version 2, with the segments "cards" at sites 3 and 4, and "guest" at sites 3 and 5.
// Site 3 has its default prefix in both. Sites 4 and 5 both have the default prefix of site 4. "service-1" is shared
// with both segments, and the policy "dns" allows it for UDP port 53 from "guest".
func NewWithSegments(tb testing.TB, siteCount int) *config.Config {
	tb.Helper()
	return ApplyText(tb, NewWithAddressSpace(tb, siteCount), "create segment cards; create segment guest;"+
		"update site site-3 segments.cards.prefixes=10.0.3.0/24 segments.guest.prefixes=10.0.3.0/24;"+
		"update site site-4 segments.cards.prefixes=10.0.4.0/24; update site site-5 segments.guest.prefixes=10.0.4.0/24;"+
		"update service service-1 shared_with=cards,guest;"+
		"create policy dns match.segments=guest match.protocols=udp match.dst_ports=53 allow_shared_services=true")
}
