package config_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func newPriorityEdit(t *testing.T, base *config.Config, editTime time.Time, priority int) *config.Edit {
	t.Helper()
	operation := configtest.NewOperation(t, config.ActionSet, config.KindPolicy, "web", fmt.Sprint("priority=", priority))
	edit, err := base.SignEdit(configtest.OperatorKey(), config.Edit{ID: "id", Time: editTime, Operations: []config.Operation{operation}})
	if err != nil {
		t.Fatal(err)
	}
	return edit
}

func TestApplyRequiresSignatureOfCurrentOperator(t *testing.T) {
	base := newTestConfig(t)
	signed := newPriorityEdit(t, base, time.Now(), 1)
	altered, err := config.DecodeEdit(bytes.Replace(signed.Encode(), []byte("priority=1"), []byte("priority=2"), 1))
	if err != nil {
		t.Fatal(err)
	}
	for name, testCase := range map[string]struct {
		version  *config.Config
		edit     *config.Edit
		expected error
	}{
		"valid":            {base, signed, nil},
		"unsigned":         {base, &config.Edit{MeshID: signed.MeshID, Operator: "admin"}, config.ErrUnauthorized},
		"altered":          {base, altered, config.ErrUnauthorized},
		"other mesh":       {configtest.New(t, 5), signed, config.ErrUnauthorized},
		"replaced key":     {applyText(t, base, "update operator admin "+unusedKeyField), signed, config.ErrUnauthorized},
		"revoked operator": {applyText(t, base, "delete operator admin; create operator bob "+unusedKeyField), signed, config.ErrUnauthorized},
	} {
		if _, err := testCase.version.Apply(testCase.edit); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, testCase.expected)
		}
	}
}

func TestContentDigestIgnoresTime(t *testing.T) {
	base := newTestConfig(t)
	digest := newPriorityEdit(t, base, time.Unix(1, 0), 1).ContentDigest()
	if digest != newPriorityEdit(t, base, time.Unix(2, 0), 1).ContentDigest() ||
		digest == newPriorityEdit(t, base, time.Unix(1, 0), 2).ContentDigest() {
		t.Error("the content digest must depend on the operations and not on the time")
	}
}

func TestParseEditRejectsMalformedPayloads(t *testing.T) {
	for payload, expected := range map[string]string{
		`{"id":"a","operations":[{}],"ifversion":3}`: "unknown field",
		`{"id":"a","operations":[{}]} {}`:            "unexpected data",
		`{"id":"a"}`:                                 "operation count is 0",
		`{"operations":[{}]}`:                        "invalid edit ID",
		strings.Repeat(" ", config.MaxEditSize):      "exceeds the maximum",
	} {
		if _, err := config.ParseEdit([]byte(payload), make([]byte, 64)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.50s: error %v, expected %q", payload, err, expected)
		}
	}
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "site.key"), config.GeneratePrivateKey()
	if err := config.WriteKeyFile(path, key); err != nil {
		t.Fatal(err)
	}
	if err := config.WriteKeyFile(path, config.GeneratePrivateKey()); !errors.Is(err, os.ErrExist) {
		t.Errorf("second write: error %v, expected %v", err, os.ErrExist)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("file %v, error %v, expected mode 0600", info, err)
	}
	if loaded, err := config.ReadKeyFile(path); err != nil || loaded != key {
		t.Errorf("the key that was read differs from the key that was written, error %v", err)
	}
	if text := fmt.Sprint(key); !strings.Contains(text, "redacted") {
		t.Errorf("private key prints as %q, expected a placeholder", text)
	}
}

func TestPublicKeyTextDetectsEveryMistypedCharacter(t *testing.T) {
	var parsed config.PublicKey
	key := configtest.OperatorKey().Public()
	if err := parsed.UnmarshalText([]byte(key.String())); err != nil || parsed != key {
		t.Fatalf("key %v, error %v, expected %v", parsed, err, key)
	}
	for index := range len(key.String()) {
		text := []byte(key.String())
		text[index] ^= 1
		if parsed.UnmarshalText(text) == nil || parsed.UnmarshalText(text[:index]) == nil {
			t.Errorf("a key that is changed or truncated at index %d was accepted", index)
		}
	}
}
