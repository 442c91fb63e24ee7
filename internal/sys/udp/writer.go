package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Writer sends batches of messages on one socket. It is not safe for concurrent use.
//
// It never waits for buffer space. A message that the kernel refuses is dropped and counted,
// and the rest of its batch is still sent: one unroutable destination does not affect the others.
type Writer struct {
	socket  *Socket
	headers []messageHeader
	storage []messageStorage
	copies  []byte // payloads queued by WriteCopy

	nextIndex   int // headers[nextIndex:queuedCount] are not yet sent
	queuedCount int
	dropCount   uint64
	mayFragment bool  // this Writer has enabled IPv4 fragmentation on the socket
	err         error // the last error since the previous Flush

	// Callbacks for syscall.RawConn, allocated once.
	sendOnce        func(descriptor uintptr)
	queryUnsentSize func(descriptor uintptr)
	unsentSize      int32 // the result of queryUnsentSize
}

// NewWriter returns a Writer that sends up to batchSize messages per system call.
func (s *Socket) NewWriter(batchSize int) *Writer {
	w := &Writer{socket: s}
	w.headers, w.storage = newMessageHeaders(batchSize)
	w.sendOnce = w.sendMessages
	w.queryUnsentSize = func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&w.unsentSize)))
	}
	return w
}

// Write queues message, and sends the batch if it is then full.
// message.Payload must not be modified before the next Flush returns.
func (w *Writer) Write(message Message) {
	if w.socket.sources != nil && !message.Local.IsValid() {
		message.Local = w.socket.sources.lookupSource(message.Remote)
	}
	header, storage := &w.headers[w.queuedCount], &w.storage[w.queuedCount]
	storage.vector.Base = unsafe.SliceData(message.Payload)
	storage.vector.SetLen(len(message.Payload))
	header.Namelen = storage.address.encode(message.Remote)
	header.SetControllen(message.encodeControl(&storage.control))
	w.queuedCount++
	if w.queuedCount == len(w.headers) {
		w.sendBatch()
	}
}

// WriteCopy is Write for a payload that is valid only during the call.
func (w *Writer) WriteCopy(message Message) {
	// If append reallocates, the queued messages keep the previous array alive.
	offset := len(w.copies)
	w.copies = append(w.copies, message.Payload...)
	message.Payload = w.copies[offset:]
	w.Write(message)
}

// Flush sends the queued messages. If any message was dropped since the previous
// Flush, it returns the last cause. The Writer remains usable after an error.
func (w *Writer) Flush() error {
	if w.queuedCount > 0 {
		w.sendBatch()
	}
	if w.err == nil {
		return nil
	}
	err := w.socket.wrapError("sendmmsg", w.err)
	w.err = nil
	return err
}

// DropCount returns the total number of messages that could not be sent.
func (w *Writer) DropCount() uint64 { return w.dropCount }

// ReadUnsentSize returns the kernel memory, in bytes, of the socket's datagrams that have not yet
// left the machine. It returns 0 if the socket is closed.
func (w *Writer) ReadUnsentSize() int {
	w.unsentSize = 0
	_ = w.socket.rawConn.Control(w.queryUnsentSize)
	return int(w.unsentSize)
}

func (w *Writer) sendBatch() {
	// Unlike RawConn.Write, Control takes no lock, so Writers of one socket send in parallel.
	err := w.socket.rawConn.Control(w.sendOnce)
	if err != nil {
		w.dropMessages(w.queuedCount-w.nextIndex, err)
	}
	w.nextIndex, w.queuedCount, w.copies = 0, 0, w.copies[:0]
}

func (w *Writer) sendMessages(descriptor uintptr) {
	for w.nextIndex < w.queuedCount {
		count, errno := w.socket.transferMessages(unix.SYS_SENDMMSG, descriptor, w.headers[w.nextIndex:w.queuedCount])
		switch {
		case errno == 0:
			w.nextIndex += count
		case errno == unix.EMSGSIZE && !w.mayFragment && !w.socket.queue.ProbesMTU:
			// If this call fails, the next attempt drops the message.
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_WANT)
			w.mayFragment = true
		default:
			// The kernel returns these two errors for a source address that was removed from the interface.
			if w.socket.sources != nil && (errno == unix.EINVAL || errno == unix.ENETUNREACH) {
				w.socket.sources.deleteSource(w.storage[w.nextIndex].address.decode())
			}
			w.dropMessages(1, errno)
		}
	}
}

func (w *Writer) dropMessages(count int, cause error) {
	w.nextIndex += count
	w.dropCount += uint64(count)
	w.err = cause
}
