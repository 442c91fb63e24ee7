package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestBoundFileExposesEveryKindOfRestore(t *testing.T) {
	const name = "bound"
	copyFile := func(from, to string) error {
		data, err := os.ReadFile(from)
		return errors.Join(err, os.WriteFile(to, data, fileMode))
	}
	for kind, testCase := range map[string]struct{ backUp, restore func(from, to string) error }{
		"copy over the file":    {copyFile, copyFile},
		"copy moved into place": {copyFile, os.Rename},
		"hard link":             {os.Link, os.Rename},
	} {
		t.Run(kind, func(t *testing.T) {
			disk, err := OpenDisk(t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "version"))
			if err != nil {
				t.Fatal(err)
			}
			defer disk.Close()
			if data, err := disk.ReadBoundFile(name); data != nil || err != nil {
				t.Fatalf("missing file: data %q, error %v, expected neither", data, err)
			}
			path, backupPath := disk.dataPath(name), filepath.Join(t.TempDir(), name)
			err = errors.Join(disk.WriteBoundFile(name, []byte("old")), testCase.backUp(path, backupPath), disk.WriteBoundFile(name, []byte("new")))
			if data, readErr := disk.ReadBoundFile(name); string(data) != "new" || errors.Join(err, readErr) != nil {
				t.Fatalf("original: data %q, errors %v and %v, expected \"new\"", data, err, readErr)
			}
			if err := testCase.restore(backupPath, path); err != nil {
				t.Fatal(err)
			}
			if data, err := disk.ReadBoundFile(name); !errors.Is(err, ErrCopied) {
				t.Errorf("restored: data %q, error %v, expected %v", data, err, ErrCopied)
			}
		})
	}
}

func TestInterruptedBoundWriteKeepsCurrentFile(t *testing.T) {
	const name = "bound"
	disk, err := OpenDisk(t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "version"))
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	path := disk.dataPath(name)
	err = errors.Join(disk.WriteBoundFile(name, []byte("old")), os.Link(path, path+".previous"), retireLink(path+".previous", path))
	if data, readErr := disk.ReadBoundFile(name); string(data) != "old" || errors.Join(err, readErr) != nil {
		t.Errorf("data %q, errors %v and %v, expected \"old\"", data, err, readErr)
	}
}
