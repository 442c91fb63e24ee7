package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestCreateFileNeverOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state", "pathmesh", "key")
	if err := errors.Join(MakeDirectories(filepath.Dir(path), 0o700), CreateFile(path, []byte("first"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(path, []byte("second"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error is %v, expected %v", err, fs.ErrExist)
	}
	if err := MakeDirectories(path, 0o700); err == nil {
		t.Errorf("MakeDirectories accepted the file %s as a directory", path)
	}
	if content, err := os.ReadFile(path); string(content) != "first" {
		t.Errorf("content is %q with error %v, expected \"first\"", content, err)
	}
}
