package apiserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxConnectionCount = 16384
	// Idle connections beyond maxIdleConnectionCount are closed, unless they were in use within minIdleTime.
	maxIdleConnectionCount = 1024
	minIdleTime            = 5 * time.Second
)

// connectionLimiter keeps clients that leak connections from taking the gateway's descriptors and memory. It closes the
// connections that have been idle for longest, so other clients still get answers, and refuses a new one only if none is idle.
type connectionLimiter struct {
	maxCount int

	mutex           sync.Mutex
	connections     map[net.Conn]*list.Element // the value is nil unless the connection is idle
	idleConnections list.List                  // of idleConnection, oldest first
}

type idleConnection struct {
	connection net.Conn
	startTime  time.Time
}

func newConnectionLimiter() *connectionLimiter {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return &connectionLimiter{maxCount: int(min(limit.Cur/4, maxConnectionCount)), connections: make(map[net.Conn]*list.Element)}
}

// handleState is the server's ConnState.
func (l *connectionLimiter) handleState(connection net.Conn, state http.ConnState) {
	for _, surplus := range l.recordState(time.Now(), connection, state) {
		_ = surplus.Close()
	}
}

// recordState returns the connections to close.
func (l *connectionLimiter) recordState(now time.Time, connection net.Conn, state http.ConnState) (surplus []net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isOpen := l.connections[connection]
	l.removeConnection(connection)
	switch {
	case state == http.StateNew:
		surplus = l.removeIdleSurplus(now)
		if len(l.connections) >= l.maxCount {
			return append(surplus, connection)
		}
		l.connections[connection] = nil
	case state == http.StateActive && isOpen:
		l.connections[connection] = nil
	case state == http.StateIdle && isOpen:
		l.connections[connection] = l.idleConnections.PushBack(idleConnection{connection, now})
	}
	return surplus
}

func (l *connectionLimiter) removeIdleSurplus(now time.Time) (surplus []net.Conn) {
	for l.idleConnections.Len() > 0 {
		oldest := l.idleConnections.Front().Value.(idleConnection)
		if len(l.connections) < l.maxCount && (l.idleConnections.Len() <= maxIdleConnectionCount || now.Sub(oldest.startTime) < minIdleTime) {
			break
		}
		l.removeConnection(oldest.connection)
		surplus = append(surplus, oldest.connection)
	}
	return surplus
}

func (l *connectionLimiter) removeConnection(connection net.Conn) {
	if element := l.connections[connection]; element != nil {
		l.idleConnections.Remove(element)
	}
	delete(l.connections, connection)
}
