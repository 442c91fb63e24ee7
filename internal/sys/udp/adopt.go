package udp

import (
	"cmp"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// AdoptGroup is ListenGroup for sockets that another program has bound with the same address, interface and number of queues.
// It takes ownership of descriptors, which must be in the order in which they were bound. Their queued datagrams stay.
func AdoptGroup(descriptors []int, options Options, queues []Queue, classify func(firstByte byte) int) (sockets []*Socket, err error) {
	options.isBound = true
	sources := options.newSourceTable()
	for index, descriptor := range descriptors {
		localAddr, addressErr := readBoundAddress(descriptor)
		err = cmp.Or(err, addressErr, setSocketOptions(descriptor, options, queues[index]), unix.SetNonblock(descriptor, false))
		socket, socketErr := newSocket(descriptor, queues[index])
		if err = cmp.Or(err, socketErr); socket != nil {
			socket.localAddr, socket.sources = localAddr, sources
			sockets = append(sockets, socket)
		}
	}
	if err == nil && len(sockets) > 1 {
		err = sockets[0].AttachSelector(compileClassifier(queues, classify))
	}
	if err != nil {
		for _, socket := range sockets {
			_ = socket.Close()
		}
		return nil, fmt.Errorf("adopt the sockets of UDP address %s: %w", options.Address, err)
	}
	if len(sockets) > 1 && options.Coalesce {
		linkSockets(sockets, classify)
	}
	return sockets, nil
}

// StopReading makes blocked and later calls of Reader.Read fail as they do after Close. The socket still sends, and queues what arrives.
func (s *Socket) StopReading() {
	s.isReadingStopped.Store(true)
	_ = s.file.SetReadDeadline(time.Unix(1, 0)) // It fails for a socket whose reads never block.
}
