package srt

import (
	"container/list"
	"reflect"
	"sync"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/congestion"
	"github.com/datarhei/gosrt/packet"
)

// This file reaches things that gosrt keeps private. Tests fail if an update moves them.

// maxUnansweredACKs is 10 s of them, which is longer than any round trip.
const maxUnansweredACKs = 1000

// privatePointer follows a path of fields from a struct, or from a pointer to one.
func privatePointer(of any, path ...string) reflect.Value {
	value := reflect.ValueOf(of)
	for _, name := range path {
		value = reflect.Indirect(value).FieldByName(name)
	}
	return reflect.NewAt(value.Type(), value.Addr().UnsafePointer())
}

func privateField[T any](of any, path ...string) *T {
	return privatePointer(of, path...).Interface().(*T)
}

// unansweredACKs is gosrt's map of the ACKs that a connection has sent. It keeps each until the caller answers that or a later one.
type unansweredACKs struct {
	lock    *sync.RWMutex
	numbers reflect.Value
}

func unansweredACKsOf(conn gosrt.Conn) unansweredACKs {
	return unansweredACKs{privateField[sync.RWMutex](conn, "ackLock"), privatePointer(conn, "ackNumbers").Elem()}
}

// limit forgets them all if they are too many. They only serve to time the round trip.
func (a unansweredACKs) limit() {
	a.lock.Lock()
	defer a.lock.Unlock()
	if a.numbers.Len() > maxUnansweredACKs {
		a.numbers.Clear()
	}
}

// ripen makes the oldest few packets of a connection's latency buffer due now. They must fit gosrt's queue of 1,024, which drops the rest.
func ripen(conn gosrt.Conn) {
	const few = 256
	receiver := *privateField[congestion.Receiver](conn, "recv")
	lock := privateField[sync.RWMutex](receiver, "lock")
	lock.Lock()
	defer lock.Unlock()
	next := (*privateField[*list.List](receiver, "packetList")).Front()
	for n := len(*privateField[chan packet.Packet](conn, "readQueue")); n < few && next != nil; n, next = n+1, next.Next() {
		next.Value.(packet.Packet).Header().PktTsbpdTime = 0
	}
}

// cookieSecrets are what the cookies of its handshakes are made from.
func (l *Listener) cookieSecrets() (first, second *string) {
	return privateField[string](l.Listener, "syncookie", "secret1"), privateField[string](l.Listener, "syncookie", "secret2")
}

// acceptRelayed turns off gosrt's check of each packet's sender, which the pinned sockets now make.
// With the check off from the start, a stranger who guessed a socket id could end a broadcast.
func (l *Listener) acceptRelayed() {
	*privateField[bool](l.Listener, "config", "AllowPeerIpChange") = true
}
