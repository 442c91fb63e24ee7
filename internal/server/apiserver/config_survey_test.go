package apiserver

import (
	"fmt"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
)

func TestDryRunOfARaiseNeedsAllReplicas(t *testing.T) {
	upgraded := query.SiteState{MaxFeatureLevel: 4}
	survey := siteSurvey{configtest.New(t, 6), map[mesh.SiteID]query.SiteState{1: upgraded, 2: upgraded, 3: upgraded, 4: {MaxFeatureLevel: 3}}}
	if err := survey.checkReplicaLevels(4); !strings.HasSuffix(fmt.Sprint(err), ": site-4, site-5") {
		t.Errorf("error is %v, expected one that names site-4 and site-5", err)
	}
	survey.states[4], survey.states[5] = upgraded, upgraded
	if err := survey.checkReplicaLevels(4); err != nil {
		t.Error(err)
	}
}
