package config_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// firstLevelFields must not grow once level 1 is released: a replica of that release would refuse what the others accept.
var firstLevelFields = map[reflect.Type]string{
	reflect.TypeFor[policy.Spec](): "name priority action sites " +
		"regions match sla cost transports default_path allow_relay allow_shed labels",
	reflect.TypeFor[policy.MatchSpec]():    "protocols src_ports dst_ports src_prefixes dst_prefixes dscp",
	reflect.TypeFor[policy.SLASpec]():      "latency loss jitter",
	reflect.TypeFor[config.SiteSpec]():     "name region relay public_key prefixes uplinks",
	reflect.TypeFor[config.UplinkSpec]():   "name carrier capacity metered nat endpoint",
	reflect.TypeFor[config.ServiceSpec]():  "name sites prefixes failover_delay",
	reflect.TypeFor[config.OperatorSpec](): "name public_key",
	reflect.TypeFor[config.Settings]():     "",
	reflect.TypeFor[config.CarrierSpec]():  "name network transport",
	reflect.TypeFor[config.Edit]():         "id mesh_id operator time message source if_version operations allow confirm_within successor",
	reflect.TypeFor[config.Operation]():    "action kind name changes preconditions order previous_order",
}

func TestEveryNewFieldHasLevelTag(t *testing.T) {
	for recordType, names := range firstLevelFields {
		for field := range recordType.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if field.IsExported() && field.Tag.Get("level") == "" && !slices.Contains(strings.Fields(names), name) {
				t.Errorf("field %s of %v is not in feature level 1, and has no level tag", name, recordType)
			}
		}
	}
}

func TestFeatureLevelNeitherFallsNorExceedsRelease(t *testing.T) {
	genesis := configtest.New(t, 5)
	applyOperation := func(operation config.Operation) error {
		_, err := genesis.Apply(configtest.SignEdit(t, genesis, "level", operation))
		return err
	}
	if err := applyOperation(config.NewLevelRaise(config.MaxFeatureLevel + 1)); !errors.Is(err, config.ErrUnsupportedLevel) {
		t.Errorf("raise beyond the release: error %v, expected %v", err, config.ErrUnsupportedLevel)
	}
	for name, operation := range map[string]config.Operation{
		"level 0":     configtest.NewOperation(t, config.ActionUpdate, config.KindMesh, "", "feature_level=0"),
		"unset level": configtest.NewOperation(t, config.ActionUpdate, config.KindMesh, "", "!feature_level"),
		"deletion":    configtest.NewOperation(t, config.ActionDelete, config.KindMesh, ""),
		"named entry": configtest.NewOperation(t, config.ActionSet, config.KindMesh, "other", "feature_level=1"),
	} {
		if err := applyOperation(operation); err == nil || errors.Is(err, config.ErrUnsupportedLevel) {
			t.Errorf("%s: error %v, expected a refusal", name, err)
		}
	}
	snapshot := genesis.EncodeSnapshot()
	snapshot[len("PMCF")]++
	if _, err := config.DecodeSnapshot(snapshot); !errors.Is(err, config.ErrUnsupportedLevel) {
		t.Errorf("snapshot of a higher level: error %v, expected %v", err, config.ErrUnsupportedLevel)
	}
}

func TestRedundancyFieldNeedsThirdFeatureLevel(t *testing.T) {
	for level, isPermitted := range map[config.FeatureLevel]bool{2: false, 3: true} {
		base := configtest.WithFeatureLevel(t, configtest.New(t, 5), level)
		_, err := base.Apply(configtest.SignEdit(t, base, "edit", configtest.ParseOperations(t, "create policy a redundancy=none")...))
		if (err == nil) != isPermitted || err != nil && !strings.Contains(err.Error(), "needs feature level 3") {
			t.Errorf("level %d: error %v, expected permission to be %v", level, err, isPermitted)
		}
	}
}
