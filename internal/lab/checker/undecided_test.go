package checker

import (
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// newDisturbance returns a disturbance whose delay is as long as its interval.
func newDisturbance(kind history.DisturbanceKind, site mesh.SiteID, start, end float64) history.Disturbance {
	return history.Disturbance{Kind: kind, Site: site, Start: fixture.At(start), End: fixture.At(end), Delay: fixture.At(end) - fixture.At(start)}
}

func TestCheckIsUndecidedOnlyIfDisturbanceExplainsIt(t *testing.T) {
	const (
		pause, delay, loss, client = history.DisturbancePause, history.DisturbanceDelay, history.DisturbanceLoss, history.DisturbanceClient
		source, destination        = fixture.EastBranch, fixture.DCWest
	)
	lossFromThirdSite := newDisturbance(loss, destination, 18, 20)
	lossFromThirdSite.Peer = fixture.WestBranch
	for name, testCase := range map[string]struct {
		events                   []string
		record                   func(*fixture.Builder)
		explaining, insufficient []history.Disturbance
	}{
		"failover": {
			[]string{failUplink},
			func(b *fixture.Builder) {
				b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Move(13.5, fixture.ISPPath, mesh.ReasonPathFailed)
			},
			[]history.Disturbance{
				newDisturbance(pause, source, 11, 11.5), newDisturbance(loss, destination, 11, 12), newDisturbance(client, source, 10, 10.5),
			},
			[]history.Disturbance{
				newDisturbance(pause, source, 11, 11.4), newDisturbance(pause, destination, 12, 12.05), newDisturbance(client, source, 10, 10.4),
				newDisturbance(pause, fixture.DCFar, 0, 90), newDisturbance(pause, source, 5, 10),
			},
		},
		"dwell": {
			nil,
			func(b *fixture.Builder) {
				b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Move(2, fixture.ISPPath, mesh.ReasonLowerCost).
					Move(20, fixture.MPLSPath, mesh.ReasonPathFailed)
			},
			[]history.Disturbance{
				newDisturbance(pause, destination, 18, 19.5), newDisturbance(delay, source, 19, 19.55), newDisturbance(loss, source, 18, 20),
			},
			[]history.Disturbance{
				newDisturbance(pause, source, 18, 19.5), newDisturbance(delay, source, 19, 19.5), newDisturbance(loss, source, 10, 17),
				lossFromThirdSite,
			},
		},
		"symmetry": {
			nil,
			func(b *fixture.Builder) { b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(2.5, fixture.MPLSPath) },
			[]history.Disturbance{newDisturbance(delay, destination, 1.2, 1.5), newDisturbance(pause, destination, 1, 2.4)},
			[]history.Disturbance{newDisturbance(delay, destination, 1.2, 1.4), newDisturbance(pause, destination, 1.7, 1.75)},
		},
		"failed_link": {
			[]string{failUplink},
			func(b *fixture.Builder) { b.OpenFlow(13.2, 90).Place(13.2, fixture.MPLSPath) },
			[]history.Disturbance{newDisturbance(client, source, 10, 10.3)},
			[]history.Disturbance{newDisturbance(client, source, 10, 10.2), newDisturbance(pause, source, 11, 13)},
		},
		"measurement_age": {
			[]string{"{at: 15s, action: fail, uplinks: {name: east-1}}"},
			func(b *fixture.Builder) {
				b.AddDeliveries(fixture.ISPPath, 0, 10, 0)
				b.OpenFlow(1, 90).Place(1, fixture.ISPPath).Move(21, fixture.MPLSPath, mesh.ReasonDefaultPath)
			},
			[]history.Disturbance{newDisturbance(pause, source, 10, 15), newDisturbance(loss, source, 10, 15)},
			[]history.Disturbance{newDisturbance(pause, source, 16, 21), newDisturbance(loss, source, 5, 11)},
		},
		"edit_durability": {
			listEditEvents(),
			func(b *fixture.Builder) {
				b.AddEdit("a", 10, 11, history.EditAcknowledged, 2)
				b.AddFinalConfig(fixture.DCEast, 2, "b")
			},
			nil, []history.Disturbance{newDisturbance(pause, source, 0, 100), newDisturbance(loss, fixture.DCEast, 0, 100)},
		},
		"edit_durability, deadline": {
			listEditEvents(),
			func(b *fixture.Builder) { b.AddEdit("a", 10, 16, history.EditUnknown, 0) },
			[]history.Disturbance{newDisturbance(pause, source, 10.1, 16)}, []history.Disturbance{newDisturbance(pause, destination, 10, 16)},
		},
		"version_order": {
			nil,
			func(b *fixture.Builder) {
				b.AddVersion(source, 10, 3, "33")
				b.AddVersion(source, 20, 2, "22")
			},
			nil, []history.Disturbance{newDisturbance(pause, source, 0, 100), newDisturbance(client, source, 0, 100)},
		},
	} {
		for expectedUndecided, disturbances := range [][]history.Disturbance{testCase.insufficient, testCase.explaining} {
			for _, disturbance := range disturbances {
				builder := fixture.NewBuilder(t, testCase.events...)
				testCase.record(builder)
				builder.Disturbances = []history.Disturbance{disturbance}
				promises := checkHistory(t, builder)
				var actual Verdict
				for _, verdict := range promises.List() {
					if strings.HasPrefix(name, verdict.Name) {
						actual = *verdict.Verdict
					}
				}
				if actual.Undecided != expectedUndecided || actual.Violations != 1-expectedUndecided || len(actual.Examples) != actual.Violations {
					t.Errorf("%s with %+v: %+v, expected %d undecided of one failed check", name, disturbance, actual, expectedUndecided)
				}
			}
		}
	}
}

func TestRunIsConclusiveWithUnderOnePercentUndecided(t *testing.T) {
	for name, testCase := range map[string]struct {
		earlierFlowCount, windowFlowCount int
		expectedReason                    string
	}{
		"under 1%":         {0, 100, ""},
		"1% overall":       {0, 99, "1 of 100 checks of symmetry are undecided, expected under 1%"},
		"1% after a fault": {1000, 99, "1 of 100 checks of symmetry in the 10s from 20s are undecided, expected under 1%"},
	} {
		builder := fixture.NewBuilder(t, failUplink)
		for range testCase.earlierFlowCount {
			builder.OpenFlow(9.9, 90).PlacePair(9.9, fixture.ISPPath, noSecond)
		}
		for range testCase.windowFlowCount {
			builder.OpenFlow(10, 90).PlacePair(10, fixture.ISPPath, noSecond)
		}
		builder.OpenFlow(19.9, 90).Place(19.9, fixture.ISPPath).Bind(25, fixture.ISPPath)
		builder.AddDeliveries(fixture.ISPPath, 0, 90, time.Millisecond)
		builder.Disturbances = []history.Disturbance{newDisturbance(history.DisturbancePause, fixture.DCWest, 19.9, 25)}
		promises := checkHistory(t, builder)
		if reason := strings.Join(promises.ListInconclusiveReasons(), "; "); reason != testCase.expectedReason || promises.CountViolations() > 0 {
			t.Errorf("%s: reason %q and %d violations, expected %q and none", name, reason, promises.CountViolations(), testCase.expectedReason)
		}
	}
}

func TestLateNotificationsMakeNoCheckPass(t *testing.T) {
	builder := fixture.NewBuilder(t)
	builder.Run.ObservationDelay = time.Second
	builder.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(2.5, fixture.MPLSPath)
	if actual := checkHistory(t, builder).Symmetry; actual.Undecided != 1 || actual.Violations != 0 {
		t.Errorf("symmetry is %+v, expected one undecided check", actual)
	}
}

func TestUndecidedCheckCountsInItsOwnWindow(t *testing.T) {
	builder := fixture.NewBuilder(t, failUplink) // The event window is from 10 s to 20 s.
	builder.OpenFlow(11, 90).Place(11, fixture.ISPPath).Bind(13, fixture.ISPPath).
		Move(50, fixture.LTEPath, mesh.ReasonLowerCost).Bind(55, fixture.LTEPath)
	builder.Disturbances = []history.Disturbance{newDisturbance(history.DisturbancePause, fixture.DCWest, 11, 13)}
	if actual := checkHistory(t, builder).Symmetry; actual.Violations != 1 || actual.WorstWindow.Undecided != 1 {
		t.Errorf("symmetry is %+v, expected one violation, and one undecided check in the event window", actual)
	}
}

func TestUndecidedCheckOnSaturatedHostIsInconclusive(t *testing.T) {
	for kind, expectedConclusive := range map[history.DisturbanceKind]bool{history.DisturbanceClient: true, history.DisturbanceSaturation: false} {
		builder := fixture.NewBuilder(t)
		for range 200 {
			builder.OpenFlow(1, 90).PlacePair(1, fixture.ISPPath, noSecond)
		}
		builder.OpenFlow(1, 90).Place(1, fixture.ISPPath).Bind(2.5, fixture.ISPPath)
		builder.Disturbances = []history.Disturbance{newDisturbance(kind, fixture.DCWest, 1, 2.5)}
		if actual := checkHistory(t, builder).Symmetry; actual.Undecided != 1 || actual.IsConclusive() != expectedConclusive {
			t.Errorf("%s: symmetry is %+v, expected one undecided check and IsConclusive() = %t", kind, actual, expectedConclusive)
		}
	}
}

func TestCheckThatOnlyDisturbancesFailDoesNotConfirmAnother(t *testing.T) {
	builder := fixture.NewBuilder(t, failUplink) // from 10 s
	builder.OpenFlow(5, 90).Place(5, fixture.ISPPath).Move(13.2, fixture.MPLSPath, mesh.ReasonLowerCost)
	builder.Disturbances = []history.Disturbance{
		newDisturbance(history.DisturbancePause, fixture.DCWest, 1, 6), newDisturbance(history.DisturbanceClient, fixture.EastBranch, 10, 10.5),
	}
	if actual := checkHistory(t, builder).FailedLink; actual.Violations != 0 || actual.Undecided != 1 || len(actual.Examples) != 0 {
		t.Errorf("failed_link is %+v, expected the move to be undecided", actual)
	}
}
