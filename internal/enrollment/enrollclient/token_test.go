package enrollclient

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/enrollment"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

func issueTestToken(tb testing.TB, current *config.Config) *Token {
	tb.Helper()
	token, err := IssueToken(current, configtest.OperatorKey(), "site-6", time.Now().Add(time.Hour))
	if err == nil {
		token, err = ParseToken([]byte(token.Format()))
	}
	if err != nil {
		tb.Fatal(err)
	}
	return token
}

func TestTokenParsesAsPeoplePasteAndSaveIt(t *testing.T) {
	text := issueTestToken(t, configtest.New(t, 6)).Format()
	wrap := func(separator string) string {
		return regexp.MustCompile(".{64}").ReplaceAllString(text, "${0}"+separator)
	}
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text + "\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, variant := range map[string]string{
		"byte order mark": "\ufeff" + text + "\r\n", "UTF-16": utf16Text, "upper case": strings.ToUpper(text),
		"wrapped": wrap("\r\n  "), "quoted reply": "> " + wrap("\n> "), "soft line breaks": wrap("=\r\n"), "invisible breaks": wrap("\u200b\u00ad"),
		"CSV row": "site,token\nsite-6," + text + "\n", "JSON": `[{"site": "site-6", "token": "` + text + `"}]`,
		"message": "Here is the token: \u201c" + text + "\u201d.\nRegards",
	} {
		if token, err := ParseToken([]byte(variant)); err != nil || token.Format() != text {
			t.Errorf("%s: error %v, expected the same token", name, err)
		}
	}
}

func TestDamagedTokenIsNamedButNotQuoted(t *testing.T) {
	text := issueTestToken(t, configtest.New(t, 6)).Format()
	expectedErrors := map[string]string{
		"": "found 0 tokens", text[1:]: "found 0 tokens", text + "\n" + text: "found 2 tokens", text + strings.Repeat(" ", MaxTextSize): "exceeds",
	}
	for index := len(TokenPrefix); index < len(text); index++ {
		otherDigit := alphabet[(strings.IndexByte(alphabet, text[index])+1)%len(alphabet)]
		for _, damaged := range []string{text[:index], text[:index] + text[index+1:], text[:index] + string(otherDigit) + text[index+1:]} {
			expectedErrors[damaged] = "incomplete or mistyped"
		}
	}
	for damaged, expected := range expectedErrors {
		if _, err := ParseToken([]byte(damaged)); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), text[20:40]) {
			t.Errorf("damaged token of %d bytes: error %v, expected %q without the token", len(damaged), err, expected)
		}
	}
}

func FuzzParseToken(f *testing.F) {
	text := []byte(issueTestToken(f, configtest.New(f, 6)).Format())
	data, _ := decodeText(text)
	f.Add(data)
	f.Add(text)
	siteKey := configtest.SiteKey(6)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseToken(data)
		token, err := ParseToken([]byte(encodeText(data)))
		if err != nil {
			return
		}
		_, packet, err := enrollment.OpenChannel(1, token.Grant.SignEnrollment(token.Key, siteKey.Public()), siteKey, siteKey.Public())
		if err != nil || len(packet) > wire.MaxPacketSize || len(token.listContacts(rand.New(rand.NewPCG(1, 2)))) == 0 {
			t.Errorf("error %v and a handshake of %d bytes, expected a contact and a handshake that fits a packet", err, len(packet))
		}
	})
}

func TestHubCannotForgeTheConfiguration(t *testing.T) {
	genesis, key := configtest.New(t, 6), config.GeneratePrivateKey()
	token := issueTestToken(t, genesis)
	edit, err := config.NewEnrollmentEdit([]*config.Enrollment{token.Grant.SignEnrollment(token.Key, key.Public())}, time.Now())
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
		machine := &Machine{options: Options{Token: token, Key: key}}
		_, err := machine.verifyVersion(enrollment.CompressDownload(wire.EncodeConfigMessage(update)))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}
