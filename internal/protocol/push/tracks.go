package push

// PathTracks has no body, and is answered with Tracks.
const PathTracks = "/push/v2/tracks"

// Tracks says which the channel's viewers are playing. It has none once the playlist has ended.
type Tracks struct {
	Video bool `json:"video"`
	Audio bool `json:"audio"`
}
