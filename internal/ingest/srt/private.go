package srt

import "reflect"

// This file reaches two things that gosrt keeps private, and that a hand-over needs. The tests of hand-overs fail if an update moves them.

// privateField follows a path of fields from a struct, or from a pointer to one.
func privateField[T any](of any, path ...string) *T {
	value := reflect.ValueOf(of)
	for _, name := range path {
		value = reflect.Indirect(value).FieldByName(name)
	}
	return reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Interface().(*T)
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
