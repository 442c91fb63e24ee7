package udp

import (
	"math"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
)

// siteIDMask selects the site ID in a datagram's first four bytes.
const siteIDMask = 1<<24 - 1

// compileClassifier returns a classic BPF program with one comparison per run of byte values of equal class.
func compileClassifier(queues []Queue, classify func(firstByte byte) int) []unix.SockFilter {
	returnIndex := func(value byte) []unix.SockFilter {
		return compileSharding(classify(value), queues[classify(value)].Sharding)
	}
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS}}
	for value := range byte(math.MaxUint8) {
		if classify(value) != classify(value+1) {
			result := returnIndex(value)
			skipIfGreater := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: uint32(value), Jt: uint8(len(result))}
			program = append(append(program, skipIfGreater), result...)
		}
	}
	return append(program, returnIndex(math.MaxUint8)...)
}

// compileSharding returns the instructions that end the program with firstIndex plus the result of sharding.FindIndex.
func compileSharding(firstIndex int, sharding mesh.Sharding) []unix.SockFilter {
	if sharding.Count <= 1 {
		return []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: uint32(firstIndex)}}
	}
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: siteIDMask},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(sharding.FirstSite), Jt: 1},
		{Code: unix.BPF_LD | unix.BPF_IMM},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(sharding.Count)},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: uint32(firstIndex)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
}
