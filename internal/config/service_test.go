package config_test

import (
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestFailoverDelaySurvivesSnapshot(t *testing.T) {
	base := configtest.New(t, 5)
	for change, expected := range map[string]time.Duration{
		"failover_delay=10 s": 10 * time.Second, "failover_delay=0s": 0, "!failover_delay": 3 * time.Second,
	} {
		next := configtest.Apply(t, base, configtest.NewOperation(t, config.ActionUpdate, config.KindService, "service-1", change))
		decoded, err := config.DecodeSnapshot(next.EncodeSnapshot())
		if err != nil {
			t.Fatalf("%s: %v", change, err)
		}
		if actual := decoded.ServiceByName("service-1").FailoverDelay; actual != expected || decoded.Digest() != next.Digest() {
			t.Errorf("%s: delay %v and digest %v, expected %v and %v", change, actual, decoded.Digest(), expected, next.Digest())
		}
	}
}

func TestFailoverDelayIsBounded(t *testing.T) {
	base := configtest.New(t, 5)
	operation := configtest.NewOperation(t, config.ActionUpdate, config.KindService, "service-1", "failover_delay=2h")
	if _, err := base.Apply(configtest.SignEdit(t, base, "edit", operation)); err == nil || !strings.Contains(err.Error(), "failover_delay") {
		t.Errorf("error is %v, expected one that names failover_delay", err)
	}
}
