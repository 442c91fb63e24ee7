// Package netns provides anonymous network namespaces. Such a namespace has no name in the file system
// and no connection to any other, so the kernel removes it with its last process, socket and descriptor.
package netns

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// Namespace is a network namespace. It is safe for concurrent use. The nil Namespace is the caller's own.
type Namespace struct{ file *os.File }

// New creates a namespace whose only interface is the loopback interface, which is down.
// Without CAP_SYS_ADMIN, the error wraps os.ErrPermission.
func New() (*Namespace, error) {
	namespace := &Namespace{}
	err := runOnSwitchedThread(
		func() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) },
		func() (err error) {
			namespace.file, err = os.Open(threadNamespacePath)
			return err
		})
	if err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	return namespace, nil
}

// Run calls task on the calling goroutine. The sockets and processes that task creates on that goroutine belong to n.
func (n *Namespace) Run(task func() error) error {
	if n == nil {
		return task()
	}
	return runOnSwitchedThread(func() error { return enterNamespace(n.file) }, task)
}

// Close releases the descriptor of n. No call of Run may be in progress.
func (n *Namespace) Close() error { return n.file.Close() }

// runOnSwitchedThread calls switchNamespace and then task on one thread, and restores that thread's namespace.
func runOnSwitchedThread(switchNamespace, task func() error) error {
	runtime.LockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err == nil {
		defer original.Close()
		err = switchNamespace()
	}
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	taskErr := task()
	if err := enterNamespace(original); err != nil {
		return errors.Join(taskErr, err) // The thread stays locked, so no other goroutine runs in the wrong namespace.
	}
	runtime.UnlockOSThread()
	return taskErr
}

func enterNamespace(file *os.File) error {
	defer runtime.KeepAlive(file)
	return os.NewSyscallError("setns", unix.Setns(int(file.Fd()), unix.CLONE_NEWNET))
}
