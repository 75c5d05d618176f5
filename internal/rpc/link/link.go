// Package link counts and limits the bytes that one node sends and receives,
// over all of its connections.
package link

import (
	"net"
	"sync/atomic"
)

// Class is a kind of connection. Busy classes get equal shares of a limited link.
type Class uint8

// The classes.
const (
	// Interactive and Bulk are the two lanes between nodes.
	Interactive Class = iota
	Bulk
	// Client is HTTP and PostgreSQL traffic.
	Client
	classCount
)

// Counters counts bytes in both directions.
type Counters struct {
	Sent, Received atomic.Uint64
}

// Link is a node's network interface.
type Link struct {
	outbound, inbound *bucket
	counters          [classCount]Counters
	usesRawCalls      atomic.Bool
}

// New returns a link that carries rate in each direction.
func New(rate Rate) *Link { return &Link{outbound: newBucket(rate), inbound: newBucket(rate)} }

// GetCounters returns the TCP payload bytes of class so far.
func (l *Link) GetCounters(class Class) *Counters { return &l.counters[class] }

// SetRawSystemCalls hides Interactive reads and TryWrite from the Go scheduler, on Linux.
//
// In a process that was idle, an ordinary system call wakes the runtime's monitor
// thread. Raw calls leave it asleep, which saves 15% of a short query's CPU time.
// They are off by default, because only that thread preempts a long handler. Turn
// them on while every handler is short. See journal/transport.md.
func (l *Link) SetRawSystemCalls(isEnabled bool) { l.usesRawCalls.Store(isEnabled) }

// WrapListener returns a listener whose connections are of class Client.
func (l *Link) WrapListener(listener net.Listener) net.Listener {
	return &clientListener{Listener: listener, link: l}
}

type clientListener struct {
	net.Listener
	link *Link
}

func (l *clientListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.link.Wrap(connection, Client), nil
}
