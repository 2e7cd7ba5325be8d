package roster

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// A node that has just started assumes that no recorder ran for assumedBreak before.
	assumedBreak = time.Hour
	// However many channels a break had, feeds name only so many at a time, for so long.
	batchChannels, batchTime = 2000, 30 * time.Second
)

// An unwatched time is one in which no recorder called. They are told of its broadcasts afterwards, so that those get their gaps.
type unwatched struct {
	// since is zero once they have been told of all.
	since, until time.Time
	// channels was filled at listed, by the first feed after the break.
	channels []recording.Channel
	listed   time.Time
}

func (u *unwatched) addBreak(began time.Time) {
	if !u.since.IsZero() && began.Sub(u.until) <= assumedBreak {
		began = u.since
	}
	*u = unwatched{since: began, until: time.Now()}
}

// due returns the channels that feeds should name now.
func (u *unwatched) due(money Money, playlists Playlists) []recording.Channel {
	if u.since.IsZero() {
		return nil
	}
	if fedByAnother := time.Since(u.until) > assumedBreak; u.listed.IsZero() && !fedByAnother {
		u.list(money, playlists)
	}
	first := int(time.Since(u.listed)/batchTime) * batchChannels
	if u.listed.IsZero() || first >= len(u.channels) {
		*u = unwatched{}
		return nil
	}
	return u.channels[first:min(first+batchChannels, len(u.channels))]
}

func (u *unwatched) list(money Money, playlists Playlists) {
	length := time.Since(u.since)
	began := playlists.Date() - length.Milliseconds()
	for _, name := range slices.Concat(playlists.Active(), playlists.Heard(length)) {
		if record := money.RecordedChannel(name); recordedLately(record, began) {
			u.channels = append(u.channels, channelOf(record))
		}
	}
	u.listed = time.Now()
}
