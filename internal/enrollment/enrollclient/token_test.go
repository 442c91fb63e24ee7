package enrollclient

import (
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

func issueTestToken(tb testing.TB, current *config.Config, site string, lifetime time.Duration) *Token {
	tb.Helper()
	token, err := IssueToken(current, configtest.OperatorKey(), site, time.Now().Add(lifetime))
	if err == nil {
		token, err = ParseToken(token.Format())
	}
	if err != nil {
		tb.Fatal(err)
	}
	return token
}

func TestTokenSurvivesLineBreaksButNoTypo(t *testing.T) {
	text := issueTestToken(t, configtest.New(t, 6), "site-6", time.Hour).Format()
	t.Logf("the token has %d bytes", len(text))
	if token, err := ParseToken("\ufeff" + text[:70] + "\r\n " + text[70:] + "\n"); err != nil || token.Format() != text {
		t.Errorf("wrapped token: error %v, expected the same token", err)
	}
	for _, damaged := range []string{"", TokenPrefix, text[:len(text)-1], text[:100] + text[104:], text + "\n" + text, "site-6," + text} {
		if _, err := ParseToken(damaged); err == nil || strings.Contains(err.Error(), text[20:40]) {
			t.Errorf("damaged token of %d bytes: error %v, expected one that does not quote it", len(damaged), err)
		}
	}
}

func FuzzParseToken(f *testing.F) {
	data, _ := config.DecodeCheckedText(TokenPrefix, issueTestToken(f, configtest.New(f, 6), "site-6", time.Hour).Format())
	f.Add(data)
	siteKey := configtest.SiteKey(6).Public()
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseToken(string(data))
		token, err := ParseToken(config.EncodeCheckedText(TokenPrefix, data))
		if err != nil {
			return
		}
		edit, err := token.Grant.SignEnrollment(token.Key, siteKey, time.Unix(0, 0))
		if err != nil || len(edit.Encode()) > wire.MaxPacketSize-200 || len(token.listContacts()) == 0 {
			t.Errorf("error %v, expected a contact and an enrollment that fits a handshake", err)
		}
	})
}

func TestHubCannotForgeTheConfiguration(t *testing.T) {
	genesis, key := configtest.New(t, 6), config.GeneratePrivateKey()
	token := issueTestToken(t, genesis, "site-6", time.Hour)
	edit, err := token.Grant.SignEnrollment(token.Key, key.Public(), time.Now())
	if err != nil {
		t.Fatal(err)
	}
	enrolled, enrollErr := genesis.Apply(edit)
	other, err := genesis.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, "set policy other priority=1")})
	if enrollErr != nil || err != nil {
		t.Fatal(enrollErr, err)
	}
	for expected, testCase := range map[string]struct {
		signed, sent   *config.Config
		signatureCount mesh.SiteID
	}{
		"": {enrolled, enrolled, 3}, "2 valid replica signatures": {enrolled, enrolled, 2},
		"do not match": {other, enrolled, 3}, "lacks the new key": {other, other, 3},
	} {
		update := &wire.Update{Certificate: gossip.NewCertificate(testCase.signed), Snapshot: testCase.sent.EncodeSnapshot()}
		for index := range testCase.signatureCount {
			update.Certificate.Signatures[index] = gossip.SignVersion(configtest.SiteKey(index+1).SigningKey(), testCase.signed)
		}
		a := attempt{Options: Options{Token: token, Key: key}, chunks: [][]byte{wire.EncodeConfigMessage(update)}}
		if _, err := a.verifyVersion(); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}
