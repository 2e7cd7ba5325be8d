package playview

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Access is the money group's last word on who may watch a channel. It is zero for a name that has never been private or deleted.
type Access struct {
	// Version is the money group's at that word. A gateway whose copy is older must not judge a token.
	Version uint64
	Private bool
	// CreationID tells the channel from earlier ones of its name. FirstOwn is the position after theirs, which this group fills in.
	CreationID uint64
	FirstOwn   proof.Position
	// Recreated says that there was an earlier one, of which this group may not have been told.
	Deleted, Recreated bool
}

// AccessOf returns the word that a channel's record gives at that version.
func AccessOf(c *v1.Channel, version uint64) Access {
	if version == 0 {
		return Access{CreationID: c.CreationId}
	}
	return Access{Version: version, Private: c.Settings.GetPrivate(), CreationID: c.CreationId, Deleted: c.Deleted, Recreated: c.Recreated}
}

// IsOfNamesake reports whether a playlist with this access is that of another channel of the name than the one with this creation.
func (a Access) IsOfNamesake(creationID uint64, recreated bool) bool {
	return a.CreationID != creationID && (a.Version > 0 || recreated)
}

// Proto returns nil for the zero Access.
func (a Access) Proto() *pb.Access {
	if a == (Access{}) {
		return nil
	}
	return &pb.Access{Version: a.Version, Private: a.Private, CreationId: a.CreationID, FirstOwn: uint64(a.FirstOwn), Deleted: a.Deleted, Recreated: a.Recreated}
}

// AccessFromProto decodes an Access.
func AccessFromProto(m *pb.Access) Access {
	return Access{Version: m.GetVersion(), Private: m.GetPrivate(), CreationID: m.GetCreationId(), FirstOwn: proof.Position(m.GetFirstOwn()), Deleted: m.GetDeleted(), Recreated: m.GetRecreated()}
}

// Public returns the view for a viewer without a token.
func (v *View) Public() *View { return v.after(func(e Entry) bool { return e.Private }) }

// Own returns the view without the video of a deleted channel.
func (v *View) Own() *View {
	return v.after(func(e Entry) bool { return v.Access.Deleted || e.Position < v.Access.FirstOwn })
}

// IsInherited reports whether only deleted channels of this name have broadcast.
func (v *View) IsInherited() bool {
	first := v.Access.FirstOwn
	return v.Access.Deleted || v.Next() < first || first > 0 && v.Next() == first && v.Ended
}

// after returns the view without its last hidden entry and all before that, and without the parts of an entry that will be hidden.
// It is v itself if none is hidden.
func (v *View) after(hidden func(Entry) bool) *View {
	open := v.PartsAt(v.Next())
	hidesOpen := len(open) > 0 && hidden(Entry{Position: v.Next(), Private: open[len(open)-1].Private})
	if !hidesOpen && !slices.ContainsFunc(v.Removed, hidden) && !slices.ContainsFunc(v.Entries, hidden) {
		return v
	}
	rest, kept := *v, slices.Concat(v.Removed, v.Entries)
	for ; slices.ContainsFunc(kept, hidden); kept = kept[1:] {
		if kept[0].Position < rest.First {
			continue
		}
		if rest.First++; kept[0].Discontinuity {
			rest.Discontinuities++
		}
		var next Shape
		if len(kept) > 1 {
			next = kept[1].Shape()
		}
		rest.Holes.Count(kept[0].Shape(), next)
	}
	rest.keep(kept, max(len(kept)-len(v.Entries), 0))
	if rest.Parts = partsFrom(v.Parts, Cursor{Position: rest.oldest()}); hidesOpen {
		rest.Parts = rest.Parts[:len(rest.Parts)-len(open)]
	}
	return &rest
}
