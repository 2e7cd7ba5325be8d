package crowd

import (
	"net"
	"net/http"
	"sync"
)

// ConnState seats an http.Server's connections, when it is set as that field.
// Each request renews its seat, so the connection that is closed is the one longest unused.
func (r *Room) ConnState() func(net.Conn, http.ConnState) {
	var seats sync.Map
	return func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			seats.Store(conn, r.Enter(Origin(conn.RemoteAddr()), func() { _ = conn.Close() }))
		case http.StateActive:
			if seat, ok := seats.Load(conn); ok {
				seat.(*Seat).Renew()
			}
		case http.StateClosed, http.StateHijacked:
			if seat, ok := seats.LoadAndDelete(conn); ok {
				seat.(*Seat).Leave()
			}
		}
	}
}
