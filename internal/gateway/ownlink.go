package gateway

import (
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/ownlink"
)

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
		OnCut: g.Link.NoteCut, AskToBeSpared: g.Store.AskToBeSpared, OthersHaveRoom: g.Store.OthersHaveBandwidth,
	})
}
