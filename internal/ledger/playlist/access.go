package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

// Access is the money group's last word on who may watch a channel. It is zero for one that has always been public.
type Access struct {
	// Version is the money group's at that word. A gateway whose copy is older must not judge a token.
	Version uint64
	Private bool
}

func (a Access) proto() *pb.Access {
	if a == (Access{}) {
		return nil
	}
	return &pb.Access{Version: a.Version, Private: a.Private}
}

func accessOf(m *pb.Access) Access { return Access{m.GetVersion(), m.GetPrivate()} }

// Public returns the view without its last private entry and all before that. It is v itself if none is private.
func (v *View) Public() *View {
	isPrivate := func(e Entry) bool { return e.Private }
	if !slices.ContainsFunc(v.Removed, isPrivate) && !slices.ContainsFunc(v.Entries, isPrivate) {
		return v
	}
	public, kept := *v, slices.Concat(v.Removed, v.Entries)
	for ; slices.ContainsFunc(kept, isPrivate); kept = kept[1:] {
		if kept[0].Position < public.First {
			continue
		}
		if public.First++; kept[0].Discontinuity {
			public.Discontinuities++
		}
	}
	public.keep(kept, max(len(kept)-len(v.Entries), 0))
	return &public
}

// ResetAccess is for a restore, whose money group may be later or earlier than the backup of this one.
func (m *Machine) ResetAccess(name string, access Access) {
	if access == (Access{}) && m.channels[name] == nil {
		return
	}
	if ch, refusal := m.channel(name, true); refusal == 0 {
		ch.bar.Access, ch.shown.access = access, access
	}
}
