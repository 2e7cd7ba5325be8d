package gateway

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest/gatelink"
)

// withIngestLink adds to the link port's handler the requests of ingest processes.
func (g *gateway) withIngestLink(next http.Handler) http.Handler {
	link := gatelink.Server{Name: g.id.Certificate.Name, Gateway: &g.Pipeline, Intake: g.intake}
	link.OnCheckIn = func(name string, c gatelink.CheckIn) {
		g.ingests.Note(vitals.Ingest{Name: name, Run: c.Run, Encoders: c.Encoders})
	}
	return link.Handler(next)
}
