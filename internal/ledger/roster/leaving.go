package roster

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A channel's next cell knows nothing of this cell's recorders. So feeds name each channel that is to leave, and it stays until
// its owner has read in the store that its recordings are closed, and reach as far as its playlist.

// leavingChannels returns those that are to move, and of which this cell may have listed something to record.
func (r *Roster) leavingChannels(money Money, playlists Playlists) map[recording.Channel]bool {
	leaving := map[recording.Channel]bool{}
	for _, c := range money.MovingChannels() {
		if c.Move.To != nil && !r.IsElsewhere(c.Name) && mayHaveRecorded(c, playlists) {
			leaving[channelOf(c)] = true
		}
	}
	return leaving
}

func mayHaveRecorded(record *pb.Channel, playlists Playlists) bool {
	if !money.WasEverRecorded(record.GetSettings()) {
		return false
	}
	feed := playlists.Feed(record.Name, math.MaxUint64)
	steps := changeOf(feed.Change).GetRecordingLog().GetSteps()
	logIsWhole := len(steps) > 0 && steps[0].From == 0
	return feed.Heard != 0 && (feed.Recorded || !logIsWhole)
}

func changeOf(encoded []byte) *playlistv1.Change {
	change := new(playlistv1.Change)
	_ = proto.Unmarshal(encoded, change) // This process has just encoded it.
	return change
}

// MayLeave reports whether this cell's recorders have nothing more to store of a channel that is to move.
// If all are gone, it may leave once gateways have dropped its segments. What a disk brings back later gets a late recording.
func (r *Roster) MayLeave(name string, money Money, playlists Playlists) bool {
	record := money.RecordedChannel(name)
	if !mayHaveRecorded(record, playlists) {
		return true
	}
	until, waitsForAny := r.storedWhole(channelOf(record))
	if until != nil && until.RestoreEpoch == money.RestoreEpoch() {
		rest := changeOf(playlists.Feed(name, proof.Position(until.Position)).Change)
		return len(rest.Entries) == 0 && rest.From <= until.Position
	}
	feed := playlists.Feed(name, math.MaxUint64)
	return !waitsForAny && feed.Now > feed.Heard.Add(recording.LongestWait)
}

// storedWhole returns the furthest that a recorder has said a channel to be stored and closed, or nil.
func (r *Roster) storedWhole(channel recording.Channel) (until *pb.Cursor, waitsForAny bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	waitsForAny = time.Since(r.started) <= CallLimit
	for _, m := range r.members {
		if theirs := m.storedWhole[channel]; theirs != nil && !before(theirs, until) {
			until = theirs
		}
		waitsForAny = waitsForAny || time.Since(m.heard) <= diskPatience
	}
	return until, waitsForAny
}
