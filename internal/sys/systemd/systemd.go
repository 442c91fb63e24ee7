// Package systemd implements a service's side of sd_notify(3) and of the file descriptor store.
package systemd

import (
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	socketVariable = "NOTIFY_SOCKET"
	storeName      = "handover"
	// maxDescriptorsPerMessage is the kernel's SCM_MAX_FD.
	maxDescriptorsPerMessage = 253
	firstPassedDescriptor    = 3
)

// IsSupervising reports whether systemd expects notifications from this process.
func IsSupervising() bool { return os.Getenv(socketVariable) != "" }

// NotifyReady reports that the service runs. status is one line for `systemctl status`. Like all notifications, it needs IsSupervising.
func NotifyReady(status string) error { return notify("READY=1\nSTATUS="+status, nil) }

// StoreDescriptors has systemd keep descriptors open for the next process of a restart. It closes them if the service stops instead.
func StoreDescriptors(descriptors []int) error {
	for chunk := range slices.Chunk(descriptors, maxDescriptorsPerMessage) {
		// With polling, one ICMP error on a socket would make systemd close it.
		if err := notify("FDSTORE=1\nFDPOLL=0\nFDNAME="+storeName, unix.UnixRights(chunk...)); err != nil {
			return err
		}
	}
	return nil
}

// TakeStoredDescriptors returns what the previous process has stored, and empties the store, so that a crash closes them.
func TakeStoredDescriptors() (descriptors []int, err error) {
	count, _ := strconv.Atoi(os.Getenv("LISTEN_FDS"))
	if count == 0 || os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) {
		return nil, nil
	}
	for _, variable := range []string{"LISTEN_FDS", "LISTEN_PID", "LISTEN_FDNAMES"} {
		_ = os.Unsetenv(variable) // fails only for an invalid name
	}
	for index := range count {
		descriptors = append(descriptors, firstPassedDescriptor+index)
	}
	return descriptors, notify("FDSTOREREMOVE=1\nFDNAME="+storeName, nil)
}

func notify(message string, controlMessage []byte) error {
	if !IsSupervising() {
		return nil
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(socket)
		err = unix.Sendmsg(socket, []byte(message), controlMessage, &unix.SockaddrUnix{Name: os.Getenv(socketVariable)}, 0)
	}
	if err != nil {
		return fmt.Errorf("send %q to $%s: %w", message, socketVariable, err)
	}
	return nil
}
