package cell

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file gives the playlist groups the cell's orders, and takes each back once the catalog has it.

// ControlOf returns all that a channel's playlist group must enforce: by the catalog, and by the cell's orders that it lacks.
func (s *Server) ControlOf(channel string) playlist.ChannelControl {
	orders := slices.DeleteFunc(s.Machine.Orders(), func(o *pb.CellOrder) bool {
		return o.Request.Name != channel || o.Id != 0 && s.isInCatalog(playlist.CellOrder{ID: o.Id, Number: o.Number})
	})
	control := s.catalogControl(channel) // Second, so that it has all that was left out.
	for _, o := range orders {
		if own := controlBy(o); own.Ends > control.Ends {
			control.Ends, control.Suspended = own.Ends, own.Suspended
		} else {
			control.CellOrders = append(control.CellOrders, own.CellOrders...)
		}
	}
	return control
}

// isInCatalog reports whether this node's catalog has an order's outcome. It may have lifted a suspension since.
func (s *Server) isInCatalog(o playlist.CellOrder) bool {
	life, version := s.Machine.takenBy(o)
	return life != 0 && s.CatalogHas(life, version)
}

func (s *Server) catalogControl(channel string) (control playlist.ChannelControl) {
	if terms := s.Catalog().TermsOf(channel); terms.Channel != nil {
		control.Ends, control.Suspended, control.Counted = uint64(terms.Ends), terms.Suspended, playlist.CountedEndsOf(terms.Channel.CountedEnds)
		control.Access, control.Recording = playview.AccessOf(terms.Channel, terms.AccessVersion), playlist.RecordingOrderOf(terms.Channel.Settings.GetRecording())
	}
	return control
}

func controlBy(o *pb.CellOrder) playlist.ChannelControl {
	if o.Id == 0 { // It is of version 8.
		return playlist.ChannelControl{Ends: uint64(o.Ends), Suspended: o.Suspended, Fresh: true}
	}
	return playlist.ChannelControl{CellOrders: []playlist.CellOrder{{ID: o.Id, Number: o.Number, Suspends: o.Request.GetSuspended()}}}
}

// enforce passes an order on if this node leads the channel's playlist group, and reports whether that has it.
func (s *Server) enforce(o *pb.CellOrder) bool { return s.Control(o.Request.Name, controlBy(o)) }

// enforceAll is for the orders whose callers have gone.
//
// A playlist group lets go of one as soon as the catalog's last ends name it. They never do if the money group has refused it, or
// if many more came before the group heard. So it is also told of each that the money group has dealt with.
func (s *Server) enforceAll() {
	for _, o := range s.Machine.unreportedOrders() {
		s.enforce(o)
	}
	for channel, held := range s.HeldOrders() {
		var settled []uint64
		for _, o := range held {
			if s.isInCatalog(o) {
				settled = append(settled, o.ID)
			}
		}
		if control := s.catalogControl(channel); len(settled) > 0 {
			control.Settled = settled
			s.Control(channel, control)
		}
	}
}
