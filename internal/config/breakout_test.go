package config_test

import (
	"fmt"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func TestInvalidBreakoutPoliciesAreRefused(t *testing.T) {
	var targets []string
	for index := range policy.MaxBreakoutTargetCount {
		targets = append(targets, fmt.Sprint("203.0.113.", index+1))
	}
	active := configtest.ApplyText(t, configtest.New(t, 5), "set policy default action=breakout breakout_targets="+strings.Join(targets, ","))
	earlier := configtest.WithFeatureLevel(t, configtest.New(t, 5), config.LevelSegments-1)
	const create = "create policy web action=breakout "
	for text, expected := range map[string]string{
		create + "match={}":                                          "requires breakout_targets",
		create + "breakout_targets=203.0.113.1":                      "requires match",
		create + "match={} breakout_targets=10.0.0.1":                "not a public address",
		create + "match={} breakout_targets=::ffff:203.0.113.1":      "not a public address",
		create + "match={} breakout_targets=203.0.113.1,203.0.113.1": "listed twice",
		create + "match={} breakout_targets=example.com":             "example.com",
		create + "match={} breakout_targets=2001:db8::1":             "17 different breakout_targets",
	} {
		edit := &config.Edit{Operations: configtest.ParseOperations(t, text)}
		if _, err := active.ApplyUnverified(edit); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", text, err, expected)
		}
		if err := earlier.CheckFieldLevels(edit); err == nil {
			t.Errorf("%s: an earlier feature level lets the replicas log it", text)
		}
	}
}
