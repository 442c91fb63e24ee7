package mappedfile

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

const crashPathVariable = "MAPPEDFILE_TEST_CRASH_PATH"

func openFile(t *testing.T, path, format string, maxBlockCount int) *File {
	t.Helper()
	file, err := Open(path, format, maxBlockCount)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestStoresOutlastAKilledProcess(t *testing.T) {
	if path := os.Getenv(crashPathVariable); path != "" {
		file := openFile(t, path, "format", 2)
		file.AddBlock()[0], file.AddBlock()[100] = 1, 2
		t.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	path := filepath.Join(t.TempDir(), "state")
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), crashPathVariable+"="+path)
	if err := child.Run(); err == nil || child.ProcessState.Exited() {
		t.Fatalf("the child ended with %v, expected SIGKILL", err)
	}
	file := openFile(t, path, "format", 1) // A lower limit loses no block.
	defer file.Close()
	if blocks := file.ListBlocks(); !file.IsRestored() || len(blocks) != 2 || blocks[0][0] != 1 || blocks[1][100] != 2 {
		t.Errorf("restored is %t with %d blocks, expected both blocks with their stores", file.IsRestored(), len(blocks))
	}
}

func TestOpenDiscardsContentThatItCannotUse(t *testing.T) {
	for name, testCase := range map[string]struct {
		nextFormat    string
		addedCount    int
		truncatedSize int64
	}{
		"another format":          {nextFormat: "other", addedCount: 1},
		"a block beyond the file": {nextFormat: "format", addedCount: 3},
		"a truncated header":      {nextFormat: "format", addedCount: 1, truncatedSize: 100},
	} {
		t.Run(name, func(t *testing.T) {
			const maxBlockCount = 2
			path := filepath.Join(t.TempDir(), "state")
			file := openFile(t, path, "format", maxBlockCount)
			for range testCase.addedCount {
				file.AddBlock()[0] = 1
			}
			if err := file.Close(); (err != nil) != (testCase.addedCount > maxBlockCount) {
				t.Errorf("Close returned %v after %d of %d blocks", err, testCase.addedCount, maxBlockCount)
			}
			if testCase.truncatedSize > 0 {
				if err := os.Truncate(path, testCase.truncatedSize); err != nil {
					t.Fatal(err)
				}
			}
			file = openFile(t, path, testCase.nextFormat, maxBlockCount)
			defer file.Close()
			if file.IsRestored() || len(file.ListBlocks()) != 0 || file.AddBlock()[0] != 0 {
				t.Error("the earlier content is still there")
			}
		})
	}
}
