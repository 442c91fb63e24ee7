package config_test

import (
	"bytes"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func newEnrollment(tb testing.TB, base *config.Config, site string, siteKey config.PublicKey) *config.Enrollment {
	tb.Helper()
	tokenKey := configtest.SiteKey(1000)
	grant, err := base.SignGrant(configtest.OperatorKey(), site, time.Unix(1<<31, 0), tokenKey.Public())
	expectErrorText(tb, err, "")
	return grant.SignEnrollment(tokenKey, siteKey)
}

func combineEnrollments(tb testing.TB, enrollments ...*config.Enrollment) *config.Edit {
	tb.Helper()
	edit, err := config.NewEnrollmentEdit(enrollments, time.Unix(1<<30, 0))
	expectErrorText(tb, err, "")
	return edit
}

func signEnrollment(tb testing.TB, base *config.Config, site string, siteKey config.PublicKey) *config.Edit {
	tb.Helper()
	return combineEnrollments(tb, newEnrollment(tb, base, site, siteKey))
}

func TestEnrollmentsOfOneEditApplyTogetherOrNotAtAll(t *testing.T) {
	base := newRolloutConfig(t)
	first, second := newEnrollment(t, base, "site-7", configtest.SiteKey(7).Public()), newEnrollment(t, base, "site-8", configtest.SiteKey(8).Public())
	next, err := base.Apply(combineEnrollments(t, first, second))
	expectErrorText(t, err, "")
	if next.Version != base.Version+1 || !next.HasEnrolled(first) || !next.HasEnrolled(second) || base.HasEnrolled(first) {
		t.Errorf("version %d, expected that version %d has both keys", next.Version, base.Version+1)
	}
	for expected, other := range map[string]*config.Enrollment{
		"more than one operation": newEnrollment(t, base, "site-7", configtest.SiteKey(9).Public()),
		"same public key":         newEnrollment(t, base, "site-8", first.SiteKey),
		"does not match":          second.Grant.SignEnrollment(configtest.SiteKey(1001), second.SiteKey),
	} {
		_, err = base.Apply(combineEnrollments(t, first, other))
		expectErrorText(t, err, expected)
	}
}

func TestEnrollmentWithTheCurrentKeySpendsItsToken(t *testing.T) {
	base := newRolloutConfig(t)
	same := newEnrollment(t, base, "site-6", base.Site(6).PublicKey)
	next, err := base.Apply(combineEnrollments(t, same))
	expectErrorText(t, err, "")
	if base.HasEnrolled(same) || !next.HasEnrolled(same) {
		t.Error("expected that the enrollment counts only once it has applied")
	}
	_, err = next.Apply(signEnrollment(t, base, "site-6", configtest.SiteKey(99).Public()))
	expectErrorText(t, err, "used or cancelled")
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
		`that of site "site-6"`: base.Site(6).PublicKey, "is required": {},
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
	expectErrorText(t, err, "is for mesh")
	other.MeshID = base.MeshID
	_, err = base.Apply(signEnrollment(t, other, "site-1", key))
	expectErrorText(t, err, "is a replica")

	older := *base
	older.FeatureLevel = config.PreviousFeatureLevel
	_, err = older.Apply(signEnrollment(t, base, "site-6", key))
	expectErrorText(t, err, "needs feature level 5")
	_, err = applyUnsigned(t, &older, "cancel tokens site-6")
	expectErrorText(t, err, "needs feature level 5")
}

func FuzzEnrollment(f *testing.F) {
	base := newRolloutConfig(f)
	enrollment := newEnrollment(f, base, "site-7", configtest.SiteKey(7).Public())
	valid := combineEnrollments(f, enrollment).Encode()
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
		isSigned := err == nil && len(edit.ListEnrollments()) == 1 && bytes.Equal(edit.ListEnrollments()[0].Encode(), enrollment.Encode())
		if err == nil && !isSigned || err != nil && bytes.Equal(encoded, valid) {
			t.Errorf("error %v, expected that only the signed enrollment applies", err)
		}
	})
}
