package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// Recordings keep entries as the playlist's own messages.

// EntryProto encodes an entry.
func EntryProto(e *Entry) *pb.Entry { return e.proto() }

// EntryOf decodes an entry.
func EntryOf(m *pb.Entry) Entry { return entryOf(m) }

// ListingOf decodes a listing.
func ListingOf(m *pb.Listing) Listing { return listingOf(m) }

// LadderOf decodes a ladder.
func LadderOf(m []*pb.Rung) []proof.Profile { return ladderOf(m) }
