package playlist

import pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"

// Demand names the renditions of a channel whose playlists viewers have lately asked for.
type Demand struct{ Renditions []string }

func (d *Demand) proto() *pb.Demand {
	if d == nil {
		return nil
	}
	return &pb.Demand{Renditions: d.Renditions}
}

func demandOf(m *pb.Demand) *Demand {
	if m == nil {
		return nil
	}
	return &Demand{m.Renditions}
}
