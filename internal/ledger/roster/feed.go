package roster

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// Playlists are a node's replicas of the playlist groups.
type Playlists interface {
	Active() []string
	Heard(within time.Duration) []string
	Feed(channel string, next proof.Position) playlist.Feed
	// Date is the present one, in Unix ms.
	Date() int64
}

// Money is its replica of the money group.
type Money interface {
	RecorderFeed(takedowns *pb.TakedownCursor) (*pb.Feed, error)
	RecordedChannel(name string) *pb.Channel
	MovingChannels() []*pb.Channel
	RestoreEpoch() uint64
	ActiveVersion() uint32
}

// Feed answers a recorder whose progress has just been heard.
func (r *Roster) Feed(recorder string, takedowns *pb.TakedownCursor, money Money, playlists Playlists) (*pb.Feed, error) {
	feed, err := money.RecorderFeed(takedowns)
	if err != nil {
		return nil, err
	}
	active, date := playlists.Active(), playlists.Date()
	leaving := r.leavingChannels(money, playlists)
	feed.ActiveVersion = money.ActiveVersion()
	r.mu.Lock()
	defer r.mu.Unlock()
	caller := r.members[recorder]
	if caller == nil {
		return nil, errWarmingUp
	}
	feed.Recorders, feed.UnixMs = r.recorders(), date
	r.dropStaleHolders(feed.Recorders, len(active))
	channels := r.spooledChannels(recorder, feed.Recorders)
	for channel := range caller.progress {
		channels[channel] = true
	}
	for _, channel := range slices.AppendSeq(slices.Clip(r.unwatched.due(money, playlists)), maps.Keys(leaving)) {
		if r.recorderRole(recorder, channel.Name, feed.Recorders) != pb.ChannelFeed_RECORDER_ROLE_NONE {
			channels[channel] = true
		}
	}
	for _, name := range active {
		if r.recorderRole(recorder, name, feed.Recorders) == pb.ChannelFeed_RECORDER_ROLE_NONE {
			continue
		}
		if record := money.RecordedChannel(name); recordedLately(record, date) || mayHaveRecordedWrongVideo(record, playlists) {
			channels[channelOf(record)] = true
		}
	}
	for channel := range channels {
		var next proof.Position
		if cursor := caller.progress[channel].GetNext(); cursor.GetRestoreEpoch() == feed.RestoreEpoch {
			next = proof.Position(cursor.GetPosition())
		}
		listed := playlists.Feed(channel.Name, next)
		one := &pb.ChannelFeed{Channel: channel.Proto(), Clock: uint64(listed.Now), RecorderRole: r.recorderRole(recorder, channel.Name, feed.Recorders)}
		record := money.RecordedChannel(channel.Name)
		// The two groups hear of a name's next channel at different times.
		isCurrent := channelOf(record) == channel && !listed.Access.IsOfNamesake(channel.CreationID, record.GetRecreated())
		if isCurrent && one.RecorderRole != pb.ChannelFeed_RECORDER_ROLE_NONE {
			addListings(one, listed, record.Settings.GetRecording(), date)
		}
		one.Leaving = leaving[channel]
		one.OthersStored, one.OthersHeld = r.othersProgress(caller, channel)
		feed.Channels = append(feed.Channels, one)
	}
	return feed, nil
}

// spooledChannels returns those of a recorder's channels of which something waits for the store on any recorder's disk.
// They may have long been off air.
func (r *Roster) spooledChannels(recorder string, recorders []*pb.Recorder) map[recording.Channel]bool {
	channels := map[recording.Channel]bool{}
	for _, m := range r.members {
		if m.absent() {
			continue
		}
		for channel, progress := range m.progress {
			waits := progress.OnDiskUntil != nil || progress.HasWithdrawals
			if waits && r.recorderRole(recorder, channel.Name, recorders) != pb.ChannelFeed_RECORDER_ROLE_NONE {
				channels[channel] = true
			}
		}
	}
	return channels
}

func channelOf(record *pb.Channel) recording.Channel {
	return recording.Channel{Account: record.GetAccount(), Name: record.GetName(), CreationID: record.GetCreationId()}
}

// recordedLately reports whether a channel's playlist may have entries that are to be recorded.
func recordedLately(record *pb.Channel, date int64) bool {
	setting := record.GetSettings().GetRecording()
	return setting.GetAutomatic() || date-setting.GetEarlierUntilUnixMs() < recording.LongestWait.Milliseconds()
}

// mayHaveRecordedWrongVideo is for a channel whose recording is off. A verdict can come long after that, or be for recordings that it has adopted.
func mayHaveRecordedWrongVideo(record *pb.Channel, playlists Playlists) bool {
	hasRecordings := record.GetSettings().GetRecording().GetEarlierUntilUnixMs() != 0 || len(record.GetAdoptedCreations()) > 0
	return hasRecordings && playlists.Feed(record.Name, math.MaxUint64).HasWithdrawals
}

// clockLagMs allows for a replica's clock being behind the date, so that the last listing before recording was turned off counts.
// Recorders go by dates only for positions that the playlist's recording log does not reach.
const clockLagMs = 750

func addListings(feed *pb.ChannelFeed, listed playlist.Feed, setting *pb.RecordingSettings, date int64) {
	feed.Change, feed.Lifetime, feed.BroadcastStart = listed.Change, uint64(listed.Lifetime), uint64(listed.BroadcastStart)
	onClock := func(unixMs int64) uint64 { return feed.Clock - min(uint64(max(date-unixMs, 0)), feed.Clock) }
	if feed.RecordedSince = math.MaxUint64; setting.GetAutomatic() {
		feed.RecordedSince = onClock(setting.SinceUnixMs)
	}
	if setting.EarlierUntilUnixMs != 0 {
		feed.EarlierSince, feed.EarlierUntil = onClock(setting.EarlierSinceUnixMs), onClock(setting.EarlierUntilUnixMs)+clockLagMs
	}
	feed.Heard, feed.Renditions = uint64(listed.Heard), setting.GetRenditions().GetNames()
}

// dropStaleHolders empties the cache when a recorder has come, gone or moved, its disk has failed or recovered, or most of its channels are no longer active.
func (r *Roster) dropStaleHolders(recorders []*pb.Recorder, active int) {
	var present []string
	for _, recorder := range recorders {
		if !recorder.Absent {
			present = append(present, recorder.Name, recorder.Region, recorder.Zone, strconv.FormatBool(recorder.DiskFailure == ""))
		}
	}
	if !slices.Equal(present, r.present) || len(r.holders) > 4*active {
		r.present = present
		clear(r.holders)
	}
}

func (r *Roster) recorderRole(recorder, channel string, recorders []*pb.Recorder) pb.ChannelFeed_RecorderRole {
	if r.IsElsewhere(channel) {
		return pb.ChannelFeed_RECORDER_ROLE_NONE
	}
	holders, known := r.holders[channel]
	if !known {
		holders = recording.Holders(recorders, channel)
		r.holders[channel] = holders
	}
	switch slices.Index(holders, recorder) {
	case -1:
		return pb.ChannelFeed_RECORDER_ROLE_NONE
	case 0:
		return pb.ChannelFeed_RECORDER_ROLE_OWNER
	}
	return pb.ChannelFeed_RECORDER_ROLE_BACKUP
}

// othersProgress returns how far any recorder knows the channel to be stored, and the first segment that another may yet store.
func (r *Roster) othersProgress(caller *member, channel recording.Channel) (stored, held *pb.Cursor) {
	for _, m := range r.members {
		if theirs := m.progress[channel].GetStored(); before(stored, theirs) {
			stored = theirs
		}
	}
	for _, m := range r.members {
		if theirs := m.held(channel, stored); m != caller && theirs != nil && (held == nil || before(theirs, held)) {
			held = theirs
		}
	}
	return stored, held
}

func (m *member) held(channel recording.Channel, stored *pb.Cursor) *pb.Cursor {
	progress := m.progress[channel]
	switch {
	case time.Since(m.heard) > diskPatience:
		return nil
	case m.progress == nil:
		return new(pb.Cursor) // It told its progress to other nodes, and may hold anything.
	case !m.absent(), before(stored, progress.GetOnDiskUntil()):
		return progress.GetHeld()
	}
	return nil
}

func before(a, b *pb.Cursor) bool {
	return recording.CursorFromProto(a).Before(recording.CursorFromProto(b))
}
