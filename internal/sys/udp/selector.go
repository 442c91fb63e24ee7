package udp

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// socketSelector maps a datagram's first byte to the sockets of its class.
type socketSelector [math.MaxUint8 + 1]shardRange

// shardRange is the sockets of one Queue within their group.
type shardRange struct{ firstIndex, count, keyOffset int }

// expandShards returns the Queue of each socket.
func expandShards(queues []Queue) (socketQueues []Queue) {
	for _, queue := range queues {
		socketQueues = append(socketQueues, slices.Repeat([]Queue{queue}, max(queue.ShardCount, 1))...)
	}
	return socketQueues
}

func newSocketSelector(queues []Queue, classify func(firstByte byte) int) *socketSelector {
	ranges, socketCount := make([]shardRange, len(queues)), 0
	for index, queue := range queues {
		ranges[index] = shardRange{firstIndex: socketCount, count: max(queue.ShardCount, 1), keyOffset: queue.ShardKeyOffset}
		socketCount += ranges[index].count
	}
	selector := new(socketSelector)
	for firstByte := range selector {
		selector[firstByte] = ranges[classify(byte(firstByte))]
	}
	return selector
}

// selectIndex returns what the program of compileProgram does for a datagram that is not empty.
func (s *socketSelector) selectIndex(datagram []byte) int {
	shards := s[datagram[0]]
	if shards.count == 1 {
		return shards.firstIndex
	}
	if len(datagram) <= shards.keyOffset {
		return 0
	}
	return shards.firstIndex + int(datagram[shards.keyOffset])%shards.count
}

// compileProgram returns a classic BPF program with one comparison per run of byte values of equal class.
func (s *socketSelector) compileProgram() []unix.SockFilter {
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS}}
	for value := range math.MaxUint8 {
		if s[value] != s[value+1] {
			branch := s[value].compileBranch()
			skipIfGreater := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: uint32(value), Jt: uint8(len(branch))}
			program = append(append(program, skipIfGreater), branch...)
		}
	}
	return append(program, s[math.MaxUint8].compileBranch()...)
}

// compileBranch returns instructions that end the program with a socket's index.
func (r shardRange) compileBranch() []unix.SockFilter {
	if r.count == 1 {
		return []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: uint32(r.firstIndex)}}
	}
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: uint32(r.keyOffset)},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(r.count)},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: uint32(r.firstIndex)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
}
