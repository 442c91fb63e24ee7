package gossip

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// newUpdate returns the update to version 2, with the signature of signers[index] at each index.
func newUpdate(tb testing.TB, genesis *config.Config, change string, signers ...mesh.SiteID) *wire.Update {
	operation := configtest.NewOperation(tb, config.ActionSet, config.KindPolicy, "payment", change)
	next := configtest.Apply(tb, genesis, operation)
	update := &wire.Update{
		Certificate: NewCertificate(next), Edits: [][]byte{configtest.SignEdit(tb, genesis, "test-edit", operation).Encode()},
	}
	for index, site := range signers {
		update.Certificate.Signatures[index] = SignVersion(configtest.SiteKey(site).SigningKey(), next)
	}
	return update
}

func verifyAndApply(genesis *config.Config, update *wire.Update) error {
	if err := verifyUpdate(genesis, update); err != nil {
		return err
	}
	_, err := (&certifiedVersion{config: genesis, certificate: NewCertificate(genesis)}).applyUpdate(update)
	return err
}

func TestOnlyVersionSignedByThreeReplicasIsAccepted(t *testing.T) {
	genesis := configtest.New(t, 8)
	other := newUpdate(t, genesis, "priority=2", 1, 2, 3)
	useBranchKeys := func(certificate *wire.Certificate) {
		for index := range wire.ReplicaQuorum {
			certificate.Keys[index] = configtest.SiteKey(mesh.SiteID(6 + index)).Public().Signing
		}
	}
	for name, testCase := range map[string]struct {
		signers       []mesh.SiteID
		modify        func(update *wire.Update)
		expectedError string
	}{
		"three replicas":             {signers: []mesh.SiteID{1, 2, 3}},
		"three replicas, two others": {signers: []mesh.SiteID{6, 7, 3, 4, 5}},
		"two replicas":               {signers: []mesh.SiteID{1, 2}, expectedError: "2 valid"},
		"one replica three times":    {signers: []mesh.SiteID{1, 1, 1}, expectedError: "1 valid"},
		"self-declared keys":         {[]mesh.SiteID{6, 7, 8}, func(update *wire.Update) { useBranchKeys(&update.Certificate) }, "0 valid"},
		"other version number":       {[]mesh.SiteID{1, 2, 3}, func(update *wire.Update) { update.Certificate.Version++ }, "0 valid"},
		"other edit":                 {[]mesh.SiteID{1, 2, 3}, func(update *wire.Update) { update.Edits = other.Edits }, "do not match"},
		"other snapshot": {
			[]mesh.SiteID{1, 2, 3}, func(update *wire.Update) { update.Snapshot = genesis.EncodeSnapshot() }, "do not match",
		},
		"no edit": {[]mesh.SiteID{1, 2, 3}, func(update *wire.Update) { update.Edits = nil }, "do not lead"},
		"edit without its operator's signature": {[]mesh.SiteID{1, 2, 3}, func(update *wire.Update) {
			update.Edits[0][1] ^= 1 // the first byte of the signature, which the certified digest does not cover
		}, "signature does not match"},
		"altered key change": {[]mesh.SiteID{6, 7, 8}, func(update *wire.Update) {
			update.KeyChanges, update.Certificate.Version = []wire.Certificate{other.Certificate}, 3
			useBranchKeys(&update.KeyChanges[0])
		}, "version 2 has 0 valid"},
	} {
		update := newUpdate(t, genesis, "priority=1", testCase.signers...)
		if testCase.modify != nil {
			testCase.modify(update)
		}
		err := verifyAndApply(genesis, update)
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error %v, expected %q", name, err, testCase.expectedError)
		}
	}
}

// BenchmarkInstallUpdate measures what one policy edit costs each of 3,000 gateways, without the disk write.
func BenchmarkInstallUpdate(b *testing.B) {
	genesis := configtest.New(b, 3000)
	update := newUpdate(b, genesis, "priority=1", 1, 2, 3)
	for b.Loop() {
		if err := verifyAndApply(genesis, update); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(wire.EncodeConfigMessage(update))), "delta-bytes")
	b.ReportMetric(float64(len(genesis.EncodeSnapshot())), "snapshot-bytes")
}
