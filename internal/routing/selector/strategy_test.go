package selector_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func TestOnlyConventionalStrategyMovesForASmallSaving(t *testing.T) {
	for name, expected := range map[string]outcome{"default": {}, "Tuned": {}, "conventional": {reason: mesh.ReasonLowerCost, target: isp}} {
		var strategy selector.Strategy
		if err := strategy.UnmarshalText([]byte(name)); err != nil {
			t.Fatal(err)
		}
		group := newGroup(voice, 0, paths{newPath(mpls, 100), newPath(isp, 75)})
		group.IsReviewDue = true
		expectOutcome(t, name, selector.NewPlanner(strategy, 1, nil).Review(now, group), expected)
	}
}

func TestUnknownStrategyIsRefused(t *testing.T) {
	if err := new(selector.Strategy).UnmarshalText([]byte("fastest")); err == nil {
		t.Error("the strategy \"fastest\" was accepted")
	}
}
