package cell

import (
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// ControlFrom returns a reader of all that a channel's playlist group must enforce: by a catalog, and by the orders that it lacks.
func (s *Server) ControlFrom(catalog *money.Machine) func(channel string) playlist.ChannelControl {
	return func(channel string) (control playlist.ChannelControl) {
		if terms := catalog.TermsOf(channel); terms.Channel != nil {
			control.Ends, control.Suspended = uint64(terms.Ends), terms.Suspended
			control.Access, control.Recording = playview.AccessOf(terms.Channel, terms.AccessVersion), playlist.RecordingOrderOf(terms.Channel.Settings.GetRecording())
		}
		for _, o := range s.Machine.Orders() {
			if o.Request.Name == channel && uint64(o.Ends) > control.Ends {
				control.Ends, control.Suspended = uint64(o.Ends), o.Suspended
			}
		}
		return control
	}
}
