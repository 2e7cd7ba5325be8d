package recorder

import (
	"slices"
	"time"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// nominalMs stands in for the length of a segment that no recorder heard of.
	nominalMs = 2000
	// overdueAfter leaves the owner five seconds past packInterval to store a segment, and say so.
	overdueAfter = packInterval + 5*time.Second
)

// A listed is what the feed said of one position. It never changes.
type listed struct {
	channel recording.Channel
	epoch   uint64
	// entry and ladder have only the renditions that are recorded.
	entry  playlist.Entry
	ladder []proof.Profile
	// at is when it was listed, and recordedSince when recording had been turned on.
	at, recordedSince playlist.Time
	// firstExpected is where a recording that has this segment should begin at the latest. If it is before the segment, no recorder was following.
	firstExpected proof.Position
	// mayPredateRestore says that it may be an old entry, which came back with a backup of the ledger.
	mayPredateRestore bool
}

func (l *listed) cursor() recording.Cursor {
	return recording.Cursor{RestoreEpoch: l.epoch, Position: l.entry.Position}
}

// hashes returns those of its proof and its renditions, without repeats.
func (l *listed) hashes() (hashes []proof.Hash) {
	if !l.entry.Gap() {
		hashes = append(hashes, l.entry.Proof)
	}
	for _, r := range l.entry.Renditions {
		if !slices.Contains(hashes, r.Hash) {
			hashes = append(hashes, r.Hash)
		}
	}
	return hashes
}

// bytes is about the size of its blobs.
func (l *listed) bytes() (sum int64) {
	for _, r := range l.entry.Renditions {
		sum += int64(r.Bytes)
	}
	return sum
}

// A place is where a recorder has a segment's bytes.
type place uint8

const (
	atGateways place = iota
	inMemory
	onDisk
	// nowhere is final for this recorder. Another may have them.
	nowhere
)

// A segment is a listed position that is not known to be stored.
type segment struct {
	listed
	// since is about when it was listed, on this machine's clock.
	since, overdue time.Time
	// fetchNow has its bytes fetched before it is overdue, and release ends the recorder's custody. Both may be repeated.
	fetchNow, release func()

	place place
	// blobs is set while it is in memory.
	blobs map[proof.Hash][]byte
}

func (seg *segment) tracks() recording.Tracks {
	if seg == nil {
		return 0
	}
	return recording.TracksOf(seg.entry.Renditions, seg.ladder)
}

// segmentsOf returns the entries of a change that are to be recorded. next is the position that the feed had been asked for.
func segmentsOf(feed *v1.ChannelFeed, change *playlistv1.Change, next recording.Cursor) (segments []*segment) {
	entries, where := change.Entries, atGateways
	if allForgotten := len(entries) == 0 && change.From > max(uint64(next.Position), feed.BroadcastStart); allForgotten {
		// The broadcast's last position stands in for them, so that they become gaps unless they are stored.
		entries, where = []*playlistv1.Entry{{Position: change.From - 1, DurationMs: nominalMs, Until: feed.Heard + feed.Lifetime}}, nowhere
	}
	// Gateways keep a segment for twice its lifetime, and a little more. About half of that is left for fetching it.
	patience := min(overdueAfter, time.Duration(feed.Lifetime+nominalMs)*time.Millisecond)
	for i, m := range entries {
		l, recorded := listedOf(feed, change, next.RestoreEpoch, m)
		if !recorded {
			continue
		}
		if feedSkipped := i == 0 && l.entry.Position > next.Position; feedSkipped && !l.mayPredateRestore {
			sinceBroadcastStart, sinceTurnedOn := m.Position-min(m.Position, feed.BroadcastStart), uint64(l.at-l.recordedSince)/nominalMs
			l.firstExpected -= proof.Position(min(sinceBroadcastStart, sinceTurnedOn))
		}
		since := time.Now().Add(-time.Duration(feed.Clock-uint64(l.at)) * time.Millisecond)
		segments = append(segments, &segment{listed: l, since: since, overdue: since.Add(patience), place: where, fetchNow: func() {}, release: func() {}})
	}
	return segments
}

// listedOf reads an entry of a change, and reports whether recording was on when it was listed.
func listedOf(feed *v1.ChannelFeed, change *playlistv1.Change, epoch uint64, m *playlistv1.Entry) (l listed, recorded bool) {
	at, recordedSince := min(m.Until-min(m.Until, feed.Lifetime), feed.Clock), feed.RecordedSince
	if feed.EarlierSince <= at && at < feed.EarlierUntil {
		recordedSince = feed.EarlierSince
	}
	l = listed{
		channel: recording.ChannelFromProto(feed.Channel), epoch: epoch, entry: playlist.EntryOf(m), ladder: playlist.LadderOf(change.Ladder),
		at: playlist.Time(at), recordedSince: playlist.Time(recordedSince), firstExpected: proof.Position(m.Position),
		// After a restore, broadcasts are numbered from its epoch on.
		mayPredateRestore: epoch != 0 && (change.Broadcast < epoch || m.Position < feed.BroadcastStart),
	}
	l.entry.Renditions, l.ladder = recording.Kept(l.entry.Listing, l.ladder, feed.Renditions)
	return l, at >= recordedSince
}
