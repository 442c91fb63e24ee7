package config_test

import (
	"errors"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

var viewerKey = config.PrivateKey{1}

func newConfigWithViewer(t *testing.T) *config.Config {
	return configtest.ApplyText(t, configtest.New(t, 5), "create operator viewer read_only=true public_key="+viewerKey.Public().String())
}

func TestReadOnlyOperatorCannotEditAfterSnapshotRoundTrip(t *testing.T) {
	current, err := config.DecodeSnapshot(newConfigWithViewer(t).EncodeSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	promotion := "update operator viewer !read_only"
	edit, err := current.SignEdit(viewerKey, config.Edit{ID: "promotion", Operations: configtest.ParseOperations(t, promotion)})
	if err != nil {
		t.Fatal(err)
	}
	if err := current.VerifyEdit(edit); !errors.Is(err, config.ErrUnauthorized) {
		t.Errorf("edit of a read-only operator: error %v, expected %v", err, config.ErrUnauthorized)
	}
	if err := configtest.ApplyText(t, current, promotion).VerifyEdit(edit); err != nil {
		t.Errorf("edit of a promoted operator: %v", err)
	}
}

func TestOperatorWhoMayEditRemains(t *testing.T) {
	otherKey := config.PrivateKey{2}
	withViewer := newConfigWithViewer(t)
	withOther := configtest.ApplyText(t, withViewer, "create operator other public_key="+otherKey.Public().String())
	for name, testCase := range map[string]struct {
		base          *config.Config
		successor     *config.PrivateKey
		expectedError string
	}{
		"last operator":       {base: withViewer, successor: &viewerKey, expectedError: "not read_only"},
		"no successor":        {base: withOther, expectedError: "no remaining key is known to work"},
		"read-only successor": {base: withOther, successor: &viewerKey, expectedError: "no operator who may edit"},
		"valid successor":     {base: withOther, successor: &otherKey},
	} {
		for _, text := range []string{"update operator admin read_only=true", "delete operator admin"} {
			draft := config.Edit{ID: "demotion", Operations: configtest.ParseOperations(t, text)}
			if testCase.successor != nil {
				draft.Successor = config.ProvePossession(*testCase.successor, configtest.OperatorKey().Public())
			}
			edit, err := testCase.base.SignEdit(configtest.OperatorKey(), draft)
			if err != nil {
				t.Fatal(err)
			}
			next, err := testCase.base.Apply(edit)
			if err == nil {
				err = testCase.base.CheckOperatorRemains(edit, next)
			}
			if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
				t.Errorf("%s, %s: error %v, expected %q", name, text, err, testCase.expectedError)
			}
		}
	}
}

func TestReadOnlyFieldNeedsSecondFeatureLevel(t *testing.T) {
	snapshot := configtest.New(t, 5).EncodeSnapshot()
	snapshot[len("PMCF")] = 1
	firstLevel, err := config.DecodeSnapshot(snapshot)
	if err != nil {
		t.Fatal(err)
	}
	operations := configtest.ParseOperations(t, "create operator viewer read_only=true public_key="+viewerKey.Public().String())
	_, err = firstLevel.Apply(configtest.SignEdit(t, firstLevel, "viewer", operations...))
	if err == nil || !strings.Contains(err.Error(), "needs feature level 2") {
		t.Errorf("error %v, expected one that names feature level 2", err)
	}
}
