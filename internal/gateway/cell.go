package gateway

import (
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
)

// useCell keeps the gateway working while the money group is silent.
func (g *gateway) useCell() {
	g.Registry.UseCell(registry.CellFollower{
		Cell: g.ledger.Cell, Run: g.Incarnation.Key(), Apply: g.applyCell,
		Unfiled: func(limit int) []*v1.ConvictRequest { return g.Fleet.VerdictsForCell(limit) }, // The fleet is made later.
	})
}

// applyCell is apply, for news from the cell. Its lease stands in for an answer of the money group.
func (g *gateway) applyCell(update registry.CellUpdate) {
	if !update.FreshUntil.IsZero() {
		g.Peers.HeardMoney()
	}
	g.ApplyCell(update, g.intake)
	g.Fleet.ApplyCell(update)
}
