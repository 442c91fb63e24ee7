package client

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
)

// connection is an HTTP/1.1 connection to a gateway. Only Close is safe for concurrent use.
type connection struct {
	*net.UnixConn
	reader *bufio.Reader
	writer *bufio.Writer
}

func dialSocket(ctx context.Context, socketPath string) (*net.UnixConn, error) {
	return new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Name: socketPath, Net: "unix"})
}

func dialConnection(ctx context.Context, socketPath string) (*connection, error) {
	socket, err := dialSocket(ctx, socketPath)
	if err != nil {
		return nil, err
	}
	return &connection{UnixConn: socket, reader: bufio.NewReader(socket), writer: bufio.NewWriter(socket)}, nil
}

func (c *connection) writeRequest(request *http.Request) error {
	if err := request.Write(c.writer); err != nil {
		return err
	}
	return c.writer.Flush()
}

// isReusable reports whether an idle connection is still open at the gateway and has no unread data.
func (c *connection) isReusable() bool {
	rawConn, err := c.SyscallConn()
	if err != nil || c.reader.Buffered() > 0 {
		return false
	}
	var readErr error
	err = rawConn.Control(func(descriptor uintptr) { _, readErr = syscall.Read(int(descriptor), make([]byte, 1)) })
	return err == nil && errors.Is(readErr, syscall.EAGAIN)
}
