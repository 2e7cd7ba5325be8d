package playlist

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// The commands themselves are in api/tombola/playlist/v1/command.proto.

// Limits and times that every replica must agree on.
const (
	// MaxEntries bounds a playlist, however long its bytes are held, and likewise its removed entries.
	MaxEntries = 1024
	// MaxChannels bounds the channels that have ever broadcast in one group.
	MaxChannels = 1 << 20
	// MaxCommands bounds one Batch.
	MaxCommands = 256
	// MaxReadings bounds the gateway clocks in one Batch.
	MaxReadings = 4096
	// MaxNameBytes bounds the name of a channel, a rendition or a holder, and a list of codecs.
	MaxNameBytes = 255
)

// A Reading is a moment on one gateway's monotonic clock.
type Reading struct {
	// Clock is a random number, not zero, that a gateway picks at each start.
	Clock uint64
	Ms    int64
}

// Fields implements canon.Value.
func (r *Reading) Fields(c *canon.Codec) {
	canon.U64(c, &r.Clock)
	canon.U64(c, &r.Ms)
}

// An origin is what a command says of its gateway, and what the leader has added to that.
type origin struct {
	Ingested  Reading
	AgeMs     uint32
	Displaces uint64
}

func originOf(cmd *pb.Command) origin {
	return origin{Reading{cmd.Clock, cmd.ClockMs}, cmd.AgeMs, cmd.Displaces}
}

// A segment is a pb.Segment with the origin of its command.
type segment struct {
	origin
	Broadcast     uint64
	Position      proof.Position
	Source        proof.Hash
	DurationMs    uint32
	Discontinuity bool
	// Part is nil unless it is cut from an upload.
	Part *UploadPart
	oldSegment
}

func segmentOf(from origin, m *pb.Segment) *segment {
	return &segment{from, m.Broadcast, proof.Position(m.Position), pbconv.Hash(m.Digest), m.DurationMs, m.Discontinuity, uploadPartOf(m.Part), oldSegment{}}
}

// A start is a pb.Start with the origin of its command.
type start struct {
	origin
	Nonce       nonce
	Ladder      []proof.Profile
	Session     uint64
	Announce    Announcement
	LeastNumber uint64
	Sender      Sender
	UploadEpoch uint64
}

func startOf(from origin, m *pb.Start) *start {
	return &start{from, nonce(m.Nonce), playview.LadderOf(m.Ladder), m.Session, Announcement(m.Announce), m.LeastNumber, senderOf(m.Sender), m.UploadEpoch}
}

// SegmentOf returns the segment that a command is about, or nil.
func SegmentOf(cmd *pb.Command) *pb.Segment {
	switch op := cmd.Op.(type) {
	case *pb.Command_Lease:
		return op.Lease.Segment
	case *pb.Command_Open:
		return op.Open.Segment
	case *pb.Command_Decide:
		return op.Decide.Segment
	case *pb.Command_GapReport:
		return op.GapReport.Segment
	case *pb.Command_Dispute:
		return op.Dispute.Segment
	case *pb.Command_Abort:
		return op.Abort.Segment
	case *pb.Command_AddPart:
		return op.AddPart.Segment
	}
	return nil
}

// Valid reports whether a command is within the limits, whatever the state.
func Valid(cmd *pb.Command) bool {
	if cmd.GetCollect() != nil || cmd.GetAnnounce() != nil {
		return cmd.Channel == "" && len(cmd.GetCollect().GetAnswers()) <= outbox.MaxCollected
	}
	if cmd.Channel == "" || !short(cmd.Channel) {
		return false
	}
	switch op := cmd.Op.(type) {
	case *pb.Command_Lease, *pb.Command_Open, *pb.Command_GapReport:
		return validSegment(SegmentOf(cmd))
	case *pb.Command_Decide:
		return validSegment(op.Decide.Segment) && validListing(op.Decide.Listing) && validLastParts(op.Decide) && validSourceCues(op.Decide)
	case *pb.Command_Post:
		return validPost(op.Post)
	case *pb.Command_AddSlate:
		return validSegment(op.AddSlate.Segment) && validListing(op.AddSlate.Listing)
	case *pb.Command_AddPart:
		return validAddPart(op.AddPart)
	case *pb.Command_Withdraw:
		return validWithdraw(op.Withdraw)
	case *pb.Command_Dispute, *pb.Command_Abort:
		return validDigest(SegmentOf(cmd).GetDigest())
	case *pb.Command_Start:
		return len(op.Start.Nonce) == len(nonce{}) && validLadder(op.Start.Ladder) && short(op.Start.Creation.GetAccount())
	case *pb.Command_Report:
		return validReport(outbox.ReportOf(op.Report))
	case *pb.Command_UploadClaim:
		return short(op.UploadClaim.Gateway) && short(op.UploadClaim.Displaces)
	}
	return cmd.Op != nil
}

func short(name string) bool { return len(name) <= MaxNameBytes }

func validDigest(digest []byte) bool {
	return len(digest) == len(proof.Hash{}) && proof.Hash(digest) != proof.Hash{}
}

func validSegment(m *pb.Segment) bool {
	return validDigest(m.GetDigest()) && m.DurationMs > 0 && m.DurationMs <= proof.MaxDurationMs
}

func validListing(m *pb.Listing) bool {
	invalid := func(r *pb.Rendition) bool {
		return !short(r.Name) || !short(r.Codecs) || len(r.ResultId) > playview.ResultIDBytes || len(r.PartResultIds) > 0
	}
	return short(m.GetFirstHolder()) && short(m.GetSecondHolder()) && validBreakCues(m) &&
		len(m.GetRenditions()) <= proof.MaxRenditions && !slices.ContainsFunc(m.GetRenditions(), invalid)
}

func validLadder(rungs []*pb.Rung) bool {
	long := func(r *pb.Rung) bool { return !short(r.Name) }
	return len(rungs) > 0 && len(rungs) <= proof.MaxRenditions && !slices.ContainsFunc(rungs, long)
}

// A Result answers one Command.
type Result struct {
	// Refusal is zero on success.
	Refusal playview.Refusal
	// Broadcast answers Start.
	Broadcast playview.Broadcast
	// Uploads answers UploadClaim.
	Uploads *Uploads
	// Entry answers Lease, Open and Decide, once the position is decided.
	Entry *playview.Entry
	// Visibility comes with the Entry that answers a Decide or a LookUp, and with a Lister.
	Visibility Visibility
	// Lister answers LookUp from version 8. It is the clock of the gateway whose listing stands, though the entry has left the playlist, or 0.
	Lister uint64
	// Reopened answers a Lease or an Open of a position that was opened before, or that another gateway has held.
	Reopened bool
	// SinceMs answers a Lease or an Open, even a refused one. It is as in Machine.SinceMs.
	SinceMs uint64
	// Committed has an undecided position's parts. It answers Lease and Open, and comes with ErrOtherParts.
	Committed playview.CommittedParts
	// DueCues answers Lease, Open and AddSlate, and comes with ErrOtherCues.
	DueCues
	// Demand answers those too, unless the leader is too new to know it. The leader adds it, and the machine has none.
	Demand *Demand
	// Behind is the clock of the gateway that the command must wait for, or 0, and At the position which that holds.
	// They are for the leader, which keeps such an answer back.
	Behind uint64
	At     proof.Position
	// DueIn, beside Behind or a Lease that is granted, is the time left until the position becomes a gap, or 0 if that is unknown.
	DueIn time.Duration
	// Notices answers Collect. Dropped counts those that were given up since the last answer to one.
	Notices []outbox.Notice
	Dropped uint64
	// Refused says that some notice that has been refused still waits.
	Refused bool
}
