package gateway

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/health"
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

// linkDelay shows a full link to other gateways before this one would move channels for it. If all links are full, none then moves.
func (g *gateway) linkDelay() time.Duration {
	if g.OwnLink.Full() {
		return max(g.OwnLink.Delay(), health.FillingLink)
	}
	return g.OwnLink.Delay()
}
