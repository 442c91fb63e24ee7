package history_test

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
)

func TestFeaturesAcceptOnlyKnownNames(t *testing.T) {
	var features history.Features
	if err := features.Set("Rate-Control, rate-control"); err != nil || features.String() != "rate-control" {
		t.Errorf("features %q (error %v), expected rate-control", features, err)
	}
	if err := features.Set("rate"); err == nil || !strings.Contains(err.Error(), `unknown feature "rate"`) {
		t.Errorf("error %v, expected one that names the unknown feature", err)
	}
}
