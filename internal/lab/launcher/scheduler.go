package launcher

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is the unit of the CPU times in /proc/PID/stat (USER_HZ).
const clockTick = 10 * time.Millisecond

// The indexes of the fields of /proc/PID/stat that follow the command name.
const (
	stateField      = 0
	kernelTimeField = 12
)

// SchedulerState is what the kernel's scheduler reports about a gateway's process.
type SchedulerState struct {
	CPUTime    time.Duration
	KernelTime time.Duration // a part of CPUTime, rounded to clockTick
	// WaitTimes is how long each thread has been runnable without a CPU, by thread ID.
	WaitTimes map[int]time.Duration
	// IsOnDisk means that a thread is in an uninterruptible sleep, as during fsync.
	IsOnDisk bool
}

// ReadSchedulerState returns false if there is no process.
//
// The lab calls it up to 250 times a second on the gateways' own cores. So it uses plain system calls:
// package procfs registers each file with the runtime's poller, and parses all its fields.
func (g *Gateway) ReadSchedulerState() (state SchedulerState, isRunning bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.processID == 0 {
		return state, false
	}
	directory, err := unix.Open(fmt.Sprintf("/proc/%d/task", g.processID), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return state, false
	}
	defer unix.Close(directory)
	var buffer [4096]byte
	threads := map[int]threadState{}
	state.WaitTimes = map[int]time.Duration{}
	for _, name := range listDirectory(directory, buffer[:]) {
		threadID, _ := strconv.Atoi(name)
		thread := g.threads[threadID]
		thread.update(directory, name, buffer[:])
		threads[threadID], state.WaitTimes[threadID] = thread, thread.waitTime
		state.KernelTime, state.IsOnDisk = state.KernelTime+thread.kernelTime, state.IsOnDisk || thread.isOnDisk
	}
	g.threads = threads
	state.CPUTime, err = ReadProcessCPUTime(g.processID)
	return state, err == nil
}

// threadState is the latest reading of one thread.
type threadState struct {
	cpuTime, waitTime, kernelTime time.Duration
	isOnDisk                      bool
}

// update keeps the previous reading of a thread that has ended. It reads the costlier file only if its fields can have changed.
func (t *threadState) update(directory int, name string, buffer []byte) {
	previousCPUTime := t.cpuTime
	if fields := readFields(directory, name+"/schedstat", buffer); len(fields) > 1 {
		t.cpuTime, t.waitTime = time.Duration(parseInteger(fields[0])), time.Duration(parseInteger(fields[1]))
	}
	if t.cpuTime == previousCPUTime && !t.isOnDisk {
		return
	}
	if fields := readFields(directory, name+"/stat", buffer); len(fields) > kernelTimeField {
		t.isOnDisk = string(fields[stateField]) == "D"
		t.kernelTime = time.Duration(parseInteger(fields[kernelTimeField])) * clockTick
	}
}

func listDirectory(directory int, buffer []byte) (names []string) {
	for {
		length, err := unix.ReadDirent(directory, buffer)
		if err != nil || length == 0 {
			return names
		}
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
	}
}

// readFields returns the fields of a file of /proc that follow its command name, if it has one. They point into buffer.
func readFields(directory int, path string, buffer []byte) [][]byte {
	file, err := unix.Openat(directory, path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(file)
	length, err := unix.Read(file, buffer)
	if err != nil {
		return nil
	}
	content := buffer[:length]
	return bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
}

func parseInteger(field []byte) int64 {
	value, _ := strconv.ParseInt(string(field), 10, 64) // The kernel writes these fields as integers.
	return value
}
