package console

import (
	"net/http"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/status"
)

// A channelPage is a channel's row, what the gateways say of it now, and what both mean.
type channelPage struct {
	Channel status.Channel `json:"channel"`
	Health  manage.Health  `json:"health"`
	Alerts  []status.Alert `json:"alerts"`
}

// serveChannel asks the gateways that answered the last read, and never the ledger.
func (c *Console) serveChannel(w http.ResponseWriter, r *http.Request) {
	s := c.latest(w)
	if s == nil {
		return
	}
	i := slices.IndexFunc(s.Channels, func(c status.Channel) bool { return c.Name == r.PathValue("name") })
	if i < 0 {
		reply(w, nil)
		return
	}
	var answering []*tombolav1.Gateway
	var silent []string
	for _, g := range s.Gateways {
		if g.Answered {
			answering = append(answering, g.Record)
		} else {
			silent = append(silent, g.Name)
		}
	}
	health := manage.AskHealth(r.Context(), c.gateways, answering, s.Channels[i].Name)
	health.Silent = append(health.Silent, silent...)
	reply(w, channelPage{s.Channels[i], health, s.Explain(s.Channels[i], health.Feed)})
}
