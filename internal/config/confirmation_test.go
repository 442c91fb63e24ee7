package config_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/units"
)

func applyUnconfirmed(tb testing.TB, base *config.Config, timeout time.Duration, operations string) (*config.Config, error) {
	edit := &config.Edit{ID: "trial", ConfirmWithin: units.Duration(timeout), Operations: configtest.ParseOperations(tb, operations)}
	return base.ApplyUnverified(edit)
}

// newUnconfirmedConfig returns version 3, which awaits confirmation, after a passage through a snapshot.
func newUnconfirmedConfig(tb testing.TB) *config.Config {
	operations := "update policy payment priority=1 sla.latency=70ms; update site site-6 !uplinks.lte prefixes=10.9.0.0/24"
	applied, err := applyUnconfirmed(tb, newTestConfig(tb), time.Minute, operations)
	if err != nil {
		tb.Fatal(err)
	}
	decoded, err := config.DecodeSnapshot(applied.EncodeSnapshot())
	if err != nil || decoded.Digest() != applied.Digest() {
		tb.Fatalf("the snapshot changes the digest, error %v", err)
	}
	return decoded
}

func TestExpiryRevertsOnlyFieldsUnchangedSince(t *testing.T) {
	// The priority has the unconfirmed value again, but now by an edit that needs no confirmation.
	edited := configtest.ApplyText(
		t,
		newUnconfirmedConfig(t),
		"update policy payment priority=2 sla.loss=1%",
		"update policy payment priority=1",
	)
	reverted, err := edited.Apply(config.NewExpiry(3))
	if err != nil {
		t.Fatal(err)
	}
	payment, site := reverted.Policies.ByName("payment"), reverted.SiteByName("site-6")
	_, hasUplink := site.FindUplink("lte")
	actual := fmt.Sprint(reverted.Version, payment.Priority, payment.SLA.Latency, payment.SLA.LossPercent, site.Prefixes, hasUplink)
	if expected := "6 1 80ms 1 [10.0.6.0/24] true"; actual != expected || len(reverted.UnconfirmedEdits()) > 0 {
		t.Errorf("state is %q with unconfirmed edits %v, expected %q and none", actual, reverted.UnconfirmedEdits(), expected)
	}
}

func TestFirstOfConfirmationAndExpiryWins(t *testing.T) {
	base := newUnconfirmedConfig(t)
	confirmation, expiry := configtest.SignEdit(t, base, "id", configtest.ParseOperations(t, "confirm edit trial")...), config.NewExpiry(3)
	for expectedPriority, edits := range [][2]*config.Edit{{expiry, confirmation}, {confirmation, expiry}} {
		next, err := base.Apply(edits[0])
		if err != nil || next.Policies.ByName("payment").Priority != expectedPriority {
			t.Fatalf("edit %s: error %v, expected priority %d", edits[0].ID, err, expectedPriority)
		}
		if _, err := next.Apply(edits[1]); err == nil {
			t.Errorf("edit %s applied after edit %s", edits[1].ID, edits[0].ID)
		}
	}
}

func TestExpiryEndsTheWaitIfTheRevertIsInvalid(t *testing.T) {
	next, err := configtest.ApplyText(t, newUnconfirmedConfig(t), "update site site-7 prefixes=10.0.6.0/24").Apply(config.NewExpiry(3))
	if err != nil || len(next.UnconfirmedEdits()) > 0 || next.Policies.ByName("payment").Priority != 1 {
		t.Errorf("error is %v, expected a version that only ends the wait", err)
	}
}

func TestConfirmWithinIsRefusedWhereNoRevertCouldFollow(t *testing.T) {
	for operations, expected := range map[string]string{
		"delete site site-7":                           "never restores a key",
		"update site site-7 " + unusedKeyField:         "never restores a public_key",
		"create operator b " + unusedKeyField:          "cannot be used to change an operator",
		"create carrier c network=n transport=private": "cannot be undone",
		"update policy payment priority=3":             "overwrites version 3",
		"update policy payment sla.loss=2%":            "<nil>",
	} {
		if _, err := applyUnconfirmed(t, newUnconfirmedConfig(t), time.Minute, operations); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error is %v, expected %q", operations, err, expected)
		}
	}
	for _, timeout := range []time.Duration{time.Second - 1, 24*time.Hour + 1} {
		if _, err := applyUnconfirmed(t, newTestConfig(t), timeout, "create policy a"); err == nil {
			t.Errorf("timeout %v was accepted", timeout)
		}
	}
}

func TestUnconfirmedEditCountIsBounded(t *testing.T) {
	current, count := newTestConfig(t), 0
	for ; count < 100; count++ {
		next, err := applyUnconfirmed(t, current, time.Minute, fmt.Sprint("create policy p", count))
		if err != nil {
			break
		}
		current = next
	}
	checkSnapshotRoundTrip(t, current)
	if count != 16 {
		t.Errorf("%d unconfirmed edits were accepted, expected 16", count)
	}
}

func FuzzDecodeLoggedEdit(f *testing.F) {
	base := newUnconfirmedConfig(f)
	signed := configtest.SignEdit(f, base, "id", configtest.ParseOperations(f, "create policy a")...)
	for _, edit := range []*config.Edit{signed, signed.WithRefusal(errors.New("reason")), config.NewExpiry(3)} {
		f.Add(edit.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		edit, err := config.DecodeLoggedEdit(data)
		if err != nil {
			return
		}
		isSigned := bytes.Equal(data, signed.Encode())
		if _, err := base.Apply(edit); (err == nil) != (isSigned || bytes.Equal(data, config.NewExpiry(3).Encode())) {
			t.Errorf("error is %v, expected that only the signed edit and the expiry apply", err)
		}
		if _, err := config.DecodeEdit(data); err == nil && data[0] != signed.Encode()[0] {
			t.Errorf("an operator's request may hold format %d", data[0])
		}
	})
}
