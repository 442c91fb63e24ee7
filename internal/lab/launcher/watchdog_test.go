package launcher

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestWatchdogRemovesTheDirectoryAfterSIGKILL(t *testing.T) {
	const directoryVariable = "PATHMESH_TEST_WATCHED_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		removeDirectory, err := startWatchdog(directory)
		fmt.Println(err)
		time.Sleep(time.Minute) // The parent kills this process first.
		t.Fatal(removeDirectory())
	}
	directory := filepath.Join(t.TempDir(), "lab directory")
	if err := os.MkdirAll(filepath.Join(directory, "sites"), 0o700); err != nil {
		t.Fatal(err)
	}
	lab := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	lab.Env = append(os.Environ(), directoryVariable+"="+directory)
	output, err := lab.StdoutPipe()
	if err := errors.Join(err, lab.Start()); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	_, statErr := os.Stat(directory)
	_ = lab.Process.Kill()
	_ = lab.Wait() // reports the signal
	if line != "<nil>\n" || statErr != nil {
		t.Fatalf("the lab printed %q and its directory had the error %v, expected no errors", line, statErr)
	}
	for deadline := time.Now().Add(time.Minute); !errors.Is(statErr, fs.ErrNotExist); time.Sleep(10 * time.Millisecond) {
		_, statErr = os.Stat(directory)
		if time.Now().After(deadline) {
			t.Fatalf("%s still exists after the lab was killed", directory)
		}
	}
}
