package gateway

import (
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/ownlink"
)

// A segment's end crosses the gateway's link about this many times.
const delaysInAWait = 5

func (g *gateway) newLinkMonitor() *ownlink.Monitor {
	return ownlink.New(ownlink.Config{
		Conns: func() (conns []ownlink.Conn) {
			for _, conn := range slices.Concat(g.Playlists.Conns(), g.Store.Conns()) {
				conns = append(conns, conn)
			}
			return conns
		},
		OnFull: func() {
			g.Fleet.OwnLinkFull()
			g.Store.OwnLinkFull()
		},
		AskToBeSpared: g.Store.AskToBeSpared, OthersHaveRoom: g.Store.OthersHaveBandwidth,
	})
}
