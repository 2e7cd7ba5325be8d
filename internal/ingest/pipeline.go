// Package ingest is what the ways of broadcasting share: the broadcast, which cuts a stream and hands its
// segments to a Pipeline, and the limits and refusals. Each protocol has a package of its own below this one.
package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A Pipeline's refusals, beside those of package playlist. Their text reaches the broadcaster.
var (
	ErrUnauthorized = errors.New("not authorized")
	ErrMalformed    = errors.New("malformed")
	ErrNoFunds      = errors.New("the account is out of funds")
	ErrOverloaded   = errors.New("the network is overloaded")
	ErrNoWorkers    = errors.New("the gateway has no workers")
	// ErrUnavailable says that another gateway may do better.
	ErrUnavailable = errors.New("the gateway is unavailable")
	// ErrSentAway is added to a refusal that waiting will not cure soon. It stops the broadcast, so that its sender dials another gateway.
	ErrSentAway = errors.New("connect to another gateway")
)

// The values of Request.Protocol.
const (
	ProtocolRTMP = "rtmp"
	ProtocolSRT  = "srt"
	ProtocolWHIP = "whip"
	ProtocolHTTP = "http"
	ProtocolPush = "push"
	ProtocolPipe = "pipe"
)

// A Request says who wants to broadcast. It crosses from an ingest process to a gateway as JSON, as a Start does, so fields keep their names.
type Request struct {
	// StreamKey is a secret: never log it.
	StreamKey string
	Protocol  string
	Remote    string
	// Backup says that the encoder came by a backup URL.
	Backup bool
	// Buffer is set if its frames pass through one.
	Buffer *LatencyBuffer `json:"-"`
	// Channel is set by Server.Admit, once the key is known to be good.
	Channel string
	// Admitted says that Pipeline.Admit has just passed this request, and need not judge it again.
	Admitted bool
	// Unknown says that it hands in a source, and that no gateway is known to have admitted it.
	Unknown bool `json:",omitempty"`
	// Joins says that an uploader goes on with its broadcast at another gateway, so that none starts.
	Joins bool `json:"-"`
	// Came is when the sender connected, and Follows the number of its last broadcast, or 0.
	Came    Arrival `json:"-"`
	Follows uint64
	// Flaw, if set, is ErrNoKeyframe or ErrHeavyStart, which its first segment gets if another sender is on air.
	Flaw error `json:"-"`
	// Gone says that its connection broke before it was on air.
	Gone bool
	// Ends is what Admit had counted when it passed the request.
	Ends uint64
	// UploadEpoch is that of the channel's uploads, if this gateway asks as their owner.
	UploadEpoch uint64
	// Session, if not 0, is a number that the handshake proves. Server.Admit then draws Connection, and has the two bound together.
	// So a recording of the connection is refused.
	Session, Connection uint64
}

// A Start asks for a new broadcast, which fences the channel's last one. It fails with playview.ErrFenced if a later sender is on air,
// and with playview.ErrStale if its first segment has lain unread too long to show that its sender is still there.
type Start struct {
	Request
	Channel string
	// Nonce makes it safe to ask again, at any gateway.
	Nonce [16]byte
	// Delegated says that the gateway will sign the sources.
	Delegated bool
	// Unread is how long the first segment may have lain unread. First is its first chunk, if that has been cut.
	Unread time.Duration
	First  *segmenter.Chunk `json:"-"`
	// Switch says why the encoder goes on air.
	Switch playlist.Switch
	// ControlEnds, if set, is the count of ends that the playlist group showed when a publisher's standby came. Nobody has admitted that one.
	ControlEnds *uint64 `json:"-"`
}

// A Segment is a source on its way to a playlist.
type Segment struct {
	// Header is unsigned if the segment is Delegated, or if its source came whole and signed.
	Header proof.Header
	// Stream has its first frame already. If the segment is Delegated, its trailer's Source
	// has only DurationMs, Frames and Discontinuity. Its writer always ends or aborts it.
	Stream *segment.Stream
	// Memory counts the stream's bytes. A Pipeline that keeps them after Submit has returned must share it.
	Memory *budget.Hold
	// Delegated asks the gateway to sign the header and the source. Otherwise it checks them.
	Delegated bool
	// Pinned says that its sender cannot take it to another gateway, because it is cut in the one that has it.
	Pinned bool
	// Local says that its encoder is connected to this gateway, which therefore takes it even while it stops.
	Local bool
	// Encoder is who sent it.
	Encoder Request
	// Upload, if set, says which file it is a part of, or returns nil. Ask again once the stream has ended, since more is known then.
	Upload func() *playlist.UploadPart
	// WantsRenditions says that its sender has asked to be sent them, so that none may rest.
	WantsRenditions bool
	// Overdue, if not zero, says that the broadcast's positions before it are over 6 s old, and some may be undecided.
	Overdue proof.Position
	// Began is when its first frame was in its publisher's hand. It is zero if the segment is Pinned, or came whole.
	Began time.Time
	// Sole, if set, may be called once the stream has ended. It gives the publisher's word that no other gateway was sent the trailer.
	Sole func() bool
	// Opened is called once the position is leased or open, on any goroutine. A repeat that joins an earlier Submit gets no call.
	Opened func()
}

// UploadPart returns nil for a stream's segment.
func (s *Segment) UploadPart() *playlist.UploadPart {
	if s.Upload == nil {
		return nil
	}
	return s.Upload()
}

// Whole is a segment's source once all of it has come.
type Whole struct {
	// Source lacks its hash and its signature if the segment is Delegated.
	Source   proof.Source
	Data     []byte
	Ingested time.Time
}

// Await waits for the segment's trailer.
func (s *Segment) Await(ctx context.Context) (Whole, error) {
	for {
		now := s.Stream.Snapshot()
		switch {
		case now.Trailer != nil && s.Delegated:
			return Whole{s.Header.Source(proof.Hash{}, &now.Trailer.Source), now.Data, now.Trailer.Ingested}, nil
		case now.Trailer != nil:
			return Whole{now.Trailer.Source, now.Data, now.Trailer.Ingested}, nil
		case now.Err != nil:
			return Whole{}, now.Err
		}
		select {
		case <-now.Changed:
		case <-ctx.Done():
			return Whole{}, ctx.Err()
		}
	}
}

// An Output is one listed rendition. Data is nil where another gateway listed it.
type Output struct {
	Name string
	Data []byte
}

// A Result is what the playlist says of a segment.
type Result struct {
	Gap bool
	// Cause says why it is a gap, or lacks a rendition that was ordered.
	Cause string
	// Elsewhere is the base URL of a gateway that the channel would do better to move to, if there is one.
	Elsewhere string
	// Concealed says that the source was damaged.
	Concealed bool
	// Partial says that some of the ladder's renditions are missing.
	Partial bool
	// NoPicture says that all of those with a picture are.
	NoPicture  bool
	Renditions []Output
}

// Outcome is the result as HTTP replies name it.
func (r Result) Outcome() push.Outcome {
	switch {
	case r.Gap:
		return push.Gap
	case r.Partial:
		return push.Partial
	}
	return push.Listed
}

// A Pipeline is all that a Server needs to take encoders' streams. A gateway is one, and so is the network as a publisher reaches it.
type Pipeline interface {
	// Authorize returns the channel of a stream key. It is cheap, and is asked for every request.
	Authorize(ctx context.Context, r Request) (channel string, err error)
	// Passphrase returns a channel's passphrase for SRT, or "" if it has none.
	Passphrase(ctx context.Context, channel string) (string, error)
	// Admit returns the refusal that Start would give, if any, and leaves the channel's broadcast alone.
	// ends counts the channel's ends by order so far. Start refuses a sender that was admitted before another.
	Admit(ctx context.Context, s Start) (ends uint64, err error)
	// Preview returns the refusal that a segment with this header and first chunk would get for what it holds, if any.
	// If the chunk is all of it, end has its DurationMs and Frames. ErrHeavyStart and ErrNeedsWhole count only if another sender is on air.
	Preview(ctx context.Context, header *proof.Header, first []byte, end *proof.Source) error
	Start(ctx context.Context, s Start) (playview.Broadcast, error)
	// LowLatency reports whether a channel's segments are made in parts, as far as is known. It never waits.
	LowLatency(channel string) bool
	// Submit is called at a segment's first frame, and blocks until its position is decided. It is safe
	// to repeat, with the same Stream or a new one for the same header, and a repeat buys nothing again.
	Submit(ctx context.Context, s Segment) (Result, error)
	// ReserveBacklog returns how many of so many whole segments, which a stall has held up, the channel may submit together now.
	// It is 0 if there is no room, or no answer.
	ReserveBacklog(ctx context.Context, r Request, segments int) int
	// End closes the playlist once the positions before next are decided.
	End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error
	// ReadPlaylist says how a channel's playlist stands now. If it fails, a new encoder is taken to have no rival.
	ReadPlaylist(ctx context.Context, channel string) (*playview.View, error)
}

// A Gateway is a Pipeline with what the signed push and HTTP uploads need too. Only a gateway serves those.
type Gateway interface {
	Pipeline
	// CheckRoom returns the refusal that a channel's media is sure to get for want of room, before any is read.
	// It needs only the header's Channel. With its place too, it passes a repeat of a segment that it has.
	CheckRoom(h *proof.Header) error
	// CheckOrder refuses an order that the channel's account has not signed. A nil order is a request with no signature.
	CheckOrder(ctx context.Context, channel string, order proof.Statement) error
	// ReportGap starts the deadline of a segment without taking it, and does not block. The segment becomes a gap on time, unless it is submitted somewhere.
	ReportGap(ctx context.Context, s *Segment)
	// ReportOverdue makes gaps of the undecided positions before a segment's Overdue without taking it, and does not block. It needs no media.
	ReportOverdue(s *Segment)
	// OweGap holds back the reads of playlists that begin after due, until told is called. It is for a segment that has no position to report yet.
	OweGap(channel string, due time.Time) (told func())
	// Grace is how much longer than usual a sender should bear the gateway's silence.
	Grace() time.Duration
	// InTouch reports whether a segment that has yet to get its position is only waiting its turn.
	InTouch(channel string) bool
	// AwaitListed returns a channel's playlist once it has the position, or has ended. A decided segment is listed only once all before it are decided too.
	AwaitListed(ctx context.Context, channel string, position proof.Position) (*playview.View, error)
	// FetchOutputs returns the renditions that viewers can get of a listed position. There are none once it has left the playlist.
	FetchOutputs(ctx context.Context, channel string, position proof.Position) ([]Output, error)
	// ClaimUploads says who owns a channel's uploads, and what became of the last ones.
	ClaimUploads(ctx context.Context, channel string, claim playlist.UploadClaim) (*playlist.Uploads, error)
}
