package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func TestFailoverToSlowPathIsExpectedToExceedThreeSeconds(t *testing.T) {
	var violation error
	for offset := time.Duration(0); offset < time.Second; offset += 170 * time.Millisecond {
		f, id := newTwoPathFixture(t, 4, 1200*time.Millisecond)
		f.RunFor(offset)
		failUplinks(f.source, mpls)
		f.RunFor(mesh.MaxFailoverTime)
		violation = errors.Join(violation, checkUplink(f.decisions[id].Path.Local, isp))
	}
	knownbug.ExpectFailure(t, 91, violation)
}

func TestShortReturnOfServiceSiteIsExpectedToGoUnnoticed(t *testing.T) {
	var violation error
	for returnTime := 2 * time.Second; returnTime < 2300*time.Millisecond; returnTime += 70 * time.Millisecond {
		f, id := newServiceFixture(t)
		failUplinks(f.Nodes[0], mpls, isp, lte)
		f.RunFor(returnTime)
		failUplinks(f.Nodes[0])
		f.RunFor(60 * time.Millisecond)
		failUplinks(f.Nodes[0], mpls, isp, lte)
		f.RunFor(2500 * time.Millisecond)
		if site := f.decisions[id].Path.Site; site != 1 {
			violation = fmt.Errorf("the flow is at site %d 2.5 s after site 1 was reachable, expected site 1", site)
		}
	}
	knownbug.ExpectFailure(t, 91, violation)
}
