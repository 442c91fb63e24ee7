package netns

import (
	"errors"
	"os"
	"runtime"
	"testing"
)

func TestRunEntersTheNamespaceAndLeavesIt(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readNamespaceID := func() string {
		id, err := os.Readlink(threadNamespacePath)
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	originalID := readNamespaceID()
	namespace, err := New()
	if errors.Is(err, os.ErrPermission) {
		t.Skipf("network namespaces require root: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer namespace.Close()
	var innerID string
	taskErr := errors.New("task failed")
	err = namespace.Run(func() error {
		innerID = readNamespaceID()
		return taskErr
	})
	if finalID := readNamespaceID(); !errors.Is(err, taskErr) || innerID == originalID || finalID != originalID {
		t.Errorf("namespaces %s, %s and %s with error %v, expected only the second to differ, and the task's error",
			originalID, innerID, finalID, err)
	}
}
