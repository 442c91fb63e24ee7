package config_test

import (
	"bytes"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func signEnrollment(tb testing.TB, base *config.Config, site string, siteKey config.PublicKey) *config.Edit {
	tb.Helper()
	tokenKey := configtest.SiteKey(1000)
	grant, err := base.SignGrant(configtest.OperatorKey(), site, time.Unix(1<<31, 0), tokenKey.Public())
	expectErrorText(tb, err, "")
	edit, err := grant.SignEnrollment(tokenKey, siteKey, time.Unix(1<<30, 0))
	expectErrorText(tb, err, "")
	return edit
}

func TestEnrollmentDependsOnLaterEdits(t *testing.T) {
	base, key, otherKey := newRolloutConfig(t), configtest.SiteKey(7).Public(), configtest.SiteKey(99).Public().String()
	for name, testCase := range map[string]struct {
		edits    []string
		expected string
	}{
		"unchanged":       {nil, ""},
		"other fields":    {[]string{"update site site-7 uplinks.isp.capacity=1Gbit", "cancel tokens site-8"}, ""},
		"cancelled":       {[]string{"cancel tokens site-7", "update site site-7 uplinks.isp.capacity=1Gbit"}, "used or cancelled"},
		"key set by edit": {[]string{"update site site-7 public_key=" + otherKey}, "used or cancelled"},
		"deleted":         {[]string{"delete site site-7"}, "does not exist"},
		"name reused":     {[]string{"delete site site-7", "create site site-7 region=a uplinks.isp.capacity=1Gbit"}, "used or cancelled"},
		"signer revoked":  {[]string{"create operator bob public_key=" + otherKey, "delete operator admin"}, "not an operator"},
		"signer demoted":  {[]string{"create operator bob public_key=" + otherKey, "update operator admin read_only=true"}, "read-only"},
	} {
		t.Run(name, func(t *testing.T) {
			current := base
			for _, operations := range testCase.edits {
				next, err := applyUnsigned(t, current, operations)
				expectErrorText(t, err, "")
				current, err = config.DecodeSnapshot(next.EncodeSnapshot())
				expectErrorText(t, err, "")
			}
			edit := signEnrollment(t, base, "site-7", key)
			next, err := current.Apply(edit)
			if expectErrorText(t, err, testCase.expected); err != nil {
				return
			}
			if undo := config.NewUndo(current, next).Operations; next.Site(7).PublicKey != key || len(undo) != 1 || len(undo[0].Changes) != 1 {
				t.Errorf("the enrollment changed %+v, expected the key of site-7 alone", undo)
			}
			_, err = next.Apply(edit)
			expectErrorText(t, err, "used or cancelled")
		})
	}
}

func TestEnrollmentIsRefusedForReplicasForeignKeysAndLowerLevels(t *testing.T) {
	base, key := newRolloutConfig(t), configtest.SiteKey(7).Public()
	_, err := base.SignGrant(configtest.OperatorKey(), "site-1", time.Now(), key)
	expectErrorText(t, err, "is a replica")
	for expected, foreignKey := range map[string]config.PublicKey{
		"same public key": base.Site(6).PublicKey, "is required": {},
		"that of an operator": {Exchange: key.Exchange, Signing: configtest.OperatorKey().Public().Signing},
	} {
		_, err = base.Apply(signEnrollment(t, base, "site-7", foreignKey))
		expectErrorText(t, err, expected)
	}

	inventory := configtest.NewInventory(6) // lets the operator sign a grant for site-1
	inventory.Replicas[0] = "site-6"
	other, err := config.NewGenesis(inventory, nil)
	expectErrorText(t, err, "")
	_, err = base.Apply(signEnrollment(t, other, "site-1", key))
	expectErrorText(t, err, "mesh_id")
	other.MeshID = base.MeshID
	_, err = base.Apply(signEnrollment(t, other, "site-1", key))
	expectErrorText(t, err, "is a replica")

	older := *base
	older.FeatureLevel = 3
	expectErrorText(t, older.CheckFieldLevels(signEnrollment(t, base, "site-6", key)), "needs feature level 4")
	_, err = applyUnsigned(t, &older, "cancel tokens site-6")
	expectErrorText(t, err, "needs feature level 4")
}

func FuzzEnrollment(f *testing.F) {
	base := newRolloutConfig(f)
	valid := signEnrollment(f, base, "site-7", configtest.SiteKey(7).Public()).Encode()
	f.Add(valid)
	for index := range valid {
		modified := bytes.Clone(valid)
		modified[index] ^= 1
		f.Add(modified)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		edit, err := config.DecodeEdit(encoded)
		if err == nil {
			_, err = base.Apply(edit)
		}
		if (err == nil) != bytes.Equal(encoded, valid) {
			t.Errorf("error %v, expected that only the signed enrollment applies", err)
		}
	})
}
