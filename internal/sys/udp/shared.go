package udp

import "fmt"

// ListenShared binds one of several sockets among which the kernel distributes a port's
// datagrams, by a hash of their endpoints or by AttachSelector. Unless mayJoin is true, it
// fails if the port is already bound. The socket supports Reader.ReadQueued, not Reader.Read.
func ListenShared(options Options, mayJoin bool) (*Socket, error) {
	socket, err := openSocket(options, Queue{})
	if err != nil {
		return nil, fmt.Errorf("open a socket for UDP address %s: %w", options.Address, err)
	}
	sharing := createGroup
	if mayJoin {
		sharing = joinGroup
	}
	if err := socket.bindAddress(options.Address, sharing); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("listen on UDP address %s: %w", options.Address, err)
	}
	return socket, nil
}
