package daemon

import (
	"errors"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func TestTrialRoundsCoverEveryCombinationAtEveryIndex(t *testing.T) {
	type attempt struct {
		combination int
		borrowed    mesh.UplinkSet
	}
	for combinationCount := 1; combinationCount <= 12; combinationCount++ {
		for borrowableCount := range mesh.MaxUplinks + 1 {
			borrowable, attempts := []mesh.UplinkIndex{0, 1, 2, 3}[:borrowableCount], map[attempt]bool{}
			for round := range borrowPeriod * combinationCount * max(borrowableCount, 1) {
				combination, borrowed := selectTrialRound(minBorrowRound+round, combinationCount, borrowable)
				attempts[attempt{combination, borrowed}] = true
			}
			if expected := combinationCount * (1 + borrowableCount); len(attempts) != expected {
				t.Errorf("%d combinations and %d indexes gave %d distinct attempts, expected %d", combinationCount, borrowableCount, len(attempts), expected)
			}
		}
	}
}

func TestTrialTakesNoBoundUplinkOfGatewayThatRoutes(t *testing.T) {
	m := &uplinkManager{site: configtest.New(t, 6).Site(6)}
	if free, borrowable := m.listTrialIndexes(true, false); free != 1<<3 || len(borrowable) > 0 {
		t.Errorf("free indexes %04b and borrowable %v, expected only the unused index 3", free, borrowable)
	}
}

// Below feature level 4, a restored uplink can get the index of another removed one, which the site still has bound.
func TestTrialOffersIndexOfRestoredUplinkAmongFourBoundOnes(t *testing.T) {
	base := configtest.WithFeatureLevel(t, configtest.New(t, 6), 3)
	applyOperations := func(previous *config.Config, operations string) *config.Config {
		return configtest.Apply(t, previous, configtest.ParseOperations(t, operations)...)
	}
	const addition = "update site site-6 uplinks.cable.carrier=isp uplinks.cable.capacity=1Gbit uplinks.cable.endpoint=127.9.0.6:1"
	own := applyOperations(base, addition)
	index, _ := applyOperations(applyOperations(own, "update site site-6 !uplinks.mpls !uplinks.cable"), addition).Site(6).FindUplink("cable")
	ownIndex, _ := own.Site(6).FindUplink("cable")
	free, borrowable := (&uplinkManager{site: own.Site(6)}).listTrialIndexes(true, false)
	var violation error
	if index != ownIndex && !free.Contains(index) && len(borrowable) == 0 {
		violation = errors.New("the site never sends from the index that its peers expect")
	}
	knownbug.ExpectFailure(t, 38, violation)
}
