package recorder

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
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
	entry  playview.Entry
	ladder []proof.Profile
	// at is when it was listed, and recordedSince when recording had been turned on.
	at, recordedSince playview.Time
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
	// written says that this recorder has stored it.
	written bool
	// blobs is set while it is in memory.
	blobs map[proof.Hash][]byte
}

func (seg *segment) tracks() recording.Tracks {
	if seg == nil {
		return 0
	}
	return recording.TracksOf(seg.entry.Renditions, seg.ladder)
}
