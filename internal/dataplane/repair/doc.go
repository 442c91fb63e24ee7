// Package repair holds what a forwarder needs to repair loss. It does no I/O and reads no clock.
//
// For a suspect path: the standbys that the routing core has set (standbys.go), and the packets that were sent just before (history.go).
//
// For a lossy path: a stream of numbered packets (format.go), which all flows of one traffic class share. Its Sender adds parity and
// answers requests (sender.go, parity.go). Its Receiver restores and requests lost packets, and keeps each flow in order (receiver.go).
package repair
