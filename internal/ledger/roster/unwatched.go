package roster

import (
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// A node that has just started assumes that no recorder ran for assumedBreak before, or ever for a channel that has a recording log.
	assumedBreak = time.Hour
	// However many channels a break had, feeds name only so many at a time, for so long.
	batchChannels, batchTime = 2000, 30 * time.Second
)

// An unwatched time is one in which no recorder called. They are told of its broadcasts afterwards, so that those get their gaps.
type unwatched struct {
	// since is zero once they have been told of all.
	since, until time.Time
	// sinceEver says that it began before the node did.
	sinceEver bool
	// channels was filled at listed, by the first feed after the break.
	channels []recording.Channel
	listed   time.Time
}

func (u *unwatched) addBreak(began time.Time) {
	if !u.since.IsZero() && began.Sub(u.until) <= assumedBreak {
		began = u.since
	}
	*u = unwatched{since: began, until: time.Now(), sinceEver: u.sinceEver}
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
	if u.listed = time.Now(); u.sinceEver {
		u.listOlder(money, playlists)
	}
}

// listOlder adds every other channel that has ever listed something to record. Recorders then find in the store whether they have.
func (u *unwatched) listOlder(money Money, playlists Playlists) {
	recent := map[string]bool{}
	for _, channel := range u.channels {
		recent[channel.Name] = true
	}
	for _, name := range playlists.Heard(math.MaxInt64) {
		record := money.RecordedChannel(name)
		if !recent[name] && record.GetSettings().GetRecording() != nil && playlists.Feed(name, math.MaxUint64).Recorded {
			u.channels = append(u.channels, channelOf(record))
		}
	}
}
