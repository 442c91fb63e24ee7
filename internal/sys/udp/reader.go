package udp

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Reader receives batches of messages from one socket. It is not safe for concurrent use.
type Reader struct {
	socket      *Socket
	headers     []messageHeader
	storage     []messageStorage
	payloads    []byte
	messageSize int
	messages    []Message

	hasReceivedOtherClass bool

	// The results of the last recvmmsg call.
	receivedCount int
	errno         unix.Errno

	// Callbacks for syscall.RawConn, allocated once.
	receiveOrWait func(descriptor uintptr) bool
	receiveOnce   func(descriptor uintptr)
}

// NewReader returns a Reader for up to batchSize messages per call. A message
// that is longer than messageSize bytes is returned with an empty payload.
func (s *Socket) NewReader(batchSize, messageSize int) *Reader {
	r := &Reader{
		socket:      s,
		payloads:    make([]byte, batchSize*messageSize),
		messageSize: messageSize,
		messages:    make([]Message, 0, batchSize),
	}
	r.headers, r.storage = newMessageHeaders(batchSize)
	for index := range r.headers {
		r.storage[index].vector.Base = &r.payloads[index*messageSize]
		r.storage[index].vector.SetLen(messageSize)
		r.resetHeader(index)
	}
	r.receiveOnce = r.receiveBatch
	r.receiveOrWait = func(descriptor uintptr) bool {
		r.receiveBatch(descriptor)
		return r.errno != unix.EAGAIN
	}
	return r
}

// Read waits until a message is queued or redirected, then acts as ReadQueued. The socket's Queue must be Blocking.
func (r *Reader) Read() ([]Message, error) {
	if r.socket.isReadingStopped.Load() {
		return nil, r.socket.wrapError("recvmmsg", os.ErrClosed)
	}
	err := r.socket.rawConn.Read(r.receiveOrWait)
	if errors.Is(err, os.ErrDeadlineExceeded) { // see queueRedirected
		_ = r.socket.file.SetReadDeadline(time.Time{}) // If this fails, so does the read.
		return r.ReadQueued()
	}
	return r.decodeBatch(err)
}

// ReadQueued returns up to one batch of messages, possibly none, without waiting.
// The caller may modify them. They are valid until the next read.
func (r *Reader) ReadQueued() ([]Message, error) {
	return r.decodeBatch(r.socket.rawConn.Control(r.receiveOnce))
}

// IsDrained reports whether the last read emptied the socket's receive queue.
func (r *Reader) IsDrained() bool { return r.receivedCount < len(r.headers) }

func (r *Reader) receiveBatch(descriptor uintptr) {
	r.receivedCount, r.errno = r.socket.transferMessages(unix.SYS_RECVMMSG, descriptor, r.headers)
}

func (r *Reader) decodeBatch(err error) ([]Message, error) {
	if err == nil && r.errno != 0 && r.errno != unix.EAGAIN {
		err = r.errno
	}
	if err != nil {
		r.receivedCount = 0
		return nil, r.socket.wrapError("recvmmsg", err)
	}
	r.messages = append(r.messages[:0], r.socket.takeRedirected()...)
	for index := range r.receivedCount {
		header, storage := &r.headers[index], &r.storage[index]
		if header.Flags&unix.MSG_TRUNC != 0 {
			header.length = 0
		}
		payload := r.payloads[index*r.messageSize:][:header.length:r.messageSize]
		message := Message{Payload: payload, Remote: storage.address.decode()}
		message.parseControl(storage.control[:header.Controllen])
		r.messages = r.appendOwnDatagrams(r.messages, message)
		r.resetHeader(index)
	}
	if r.socket.sources != nil {
		r.socket.sources.recordSources(r.messages)
	}
	return r.messages, nil
}

// resetHeader restores the lengths that the kernel overwrites.
func (r *Reader) resetHeader(index int) {
	r.headers[index].Namelen = unix.SizeofSockaddrInet6
	r.headers[index].SetControllen(controlSize)
}
