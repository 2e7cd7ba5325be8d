package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file decodes the entries of log versions 1 to 5. It is frozen.
//
// Version 2 added Skip. Version 3 added leases, holders, uploads and the details of a listing, 4 channel controls,
// doubted uploads and sessions, and 5 senders, the fates of uploads, and lanes of notices.

type oldOp uint8

const (
	opStart oldOp = iota + 1
	opOpen
	opDecide
	opEnd
	opSkip
	opLease
	opDispute
	opYield
	opAbort
	opCollect
	opControl
	opGapReport
	opUploaded
	_
	opFinish
	opReport
	opDeliveredEvent
	opAnnounce
	opForget
	opAttribute
	opLeap
)

// lastOp is the highest operation of each version. Any above it was refused as invalid.
var lastOp = [...]oldOp{1: opSkip, 2: opSkip, 3: opCollect, 4: opGapReport, 5: opLeap}

// An oldCommand has the fields of every operation. They mean what those of the messages in command.proto do.
type oldCommand struct {
	Op      oldOp
	Channel string
	segment

	Nonce       nonce
	Ladder      []proof.Profile
	Session     uint64
	Announce    Announcement
	Sender      Sender
	LeastNumber uint64
	Stopped     bool

	UploadHash uint64
	Segments   uint32
	Marks      Marks
	Closing    bool

	ChannelControl ChannelControl
	Round          *oldRound
	Report         *oldReport

	Listing                        playview.Listing
	Until                          playview.Time
	Price                          uint64
	Sole, Checked, Refereed, Stale bool
	Expires                        int64

	// Before version 4, the leader said whether a command waits, and sentMs dated its publisher's request.
	beforeV4, waits bool
	sentMs          uint32
}

// An oldBatch keeps its commands apart from the rest.
type oldBatch struct {
	pb.Batch
	commands []oldCommand
}

func (b *oldBatch) Fields(c *canon.Codec) {
	var version uint8
	var readings []Reading
	var commands uint32
	canon.U8(c, &version)
	canon.U64(c, &b.Epoch)
	c.Bool(&b.Begins)
	canon.List(c, &readings, MaxReadings)
	canon.U64(c, &b.Elapsed)
	if version >= 3 {
		canon.U32(c, &b.Hour)
	}
	if version >= 5 {
		canon.U64(c, &b.UnixMs)
	}
	canon.U32(c, &commands)
	ok := version >= 1 && version <= version5 && commands <= MaxCommands
	if c.Require(ok); !ok {
		return
	}
	b.Version, b.Readings, b.commands = uint32(version), pbconv.Slice(readings, Reading.Proto), make([]oldCommand, commands)
	for i := range b.commands {
		b.commands[i].decode(c, version)
	}
}

func (cmd *oldCommand) decode(c *canon.Codec, version uint8) {
	switch cmd.beforeV4 = version < 4; version {
	case 1, 2:
		// They know no holders. They are read as if a position's first opener held it throughout, as is a snapshot of version 1.
		cmd.fieldsV2(c)
		cmd.waits, cmd.Checked = cmd.Op == opOpen, cmd.Op == opDecide
	case 3:
		cmd.fieldsV3(c)
	case 4:
		cmd.fieldsV4(c)
	default:
		cmd.fieldsV5(c)
	}
	if cmd.Op > lastOp[version] {
		cmd.Op = 0
	}
}

func (cmd *oldCommand) fieldsV5(c *canon.Codec) {
	switch cmd.fieldsV4(c); cmd.Op {
	case opStart:
		cmd.Ingested.Fields(c)
		canon.U32(c, &cmd.AgeMs)
		cmd.Sender.decodeV5(c)
		canon.U64(c, &cmd.Displaces)
		canon.U64(c, &cmd.LeastNumber)
		if canon.U64(c, &cmd.UploadHash); cmd.Upload.Sum != 0 {
			cmd.Marks.Fields(c)
		}
	case opAttribute:
		cmd.Upload.Fields(c)
		canon.U64(c, &cmd.UploadHash)
		cmd.Marks.Fields(c)
		c.Bool(&cmd.Closing)
	case opLease, opGapReport, opFinish:
		cmd.Upload.Fields(c)
	case opUploaded:
		cmd.Upload.Fields(c)
		canon.U64(c, &cmd.UploadHash)
		canon.U32(c, &cmd.Segments)
	case opControl:
		c.Bool(&cmd.ChannelControl.Fresh)
	case opForget:
		cmd.ChannelControl.fields(c)
	case opCollect:
		canon.Optional(c, &cmd.Round)
	case opReport, opDeliveredEvent:
		canon.Optional(c, &cmd.Report)
	}
}

func (cmd *oldCommand) fieldsV4(c *canon.Codec) {
	switch cmd.fieldsV3(c); cmd.Op {
	case opStart:
		canon.U64(c, &cmd.Session)
	case opControl:
		cmd.ChannelControl.fields(c)
	case opLease:
		canon.U64(c, &cmd.Displaces)
	case opOpen:
		canon.U64(c, &cmd.Displaces)
		c.Bool(&cmd.Sole)
		cmd.Upload.Fields(c)
	case opDispute:
		cmd.Upload.Fields(c)
		canon.U8(c, &cmd.EarlierUploads)
	case opDecide:
		canon.U8(c, &cmd.EarlierUploads)
		c.Bool(&cmd.Sole)
		canon.U64(c, &cmd.Expires)
		c.Bool(&cmd.Stale)
	}
}

func (cmd *oldCommand) fieldsV3(c *canon.Codec) {
	if cmd.fieldsV2(c); cmd.beforeV4 {
		c.Bool(&cmd.waits)
	}
	if c.Bool(&cmd.Checked); cmd.beforeV4 && (cmd.Op == opLease || cmd.Op == opOpen) {
		canon.U32(c, &cmd.sentMs)
	}
	if cmd.Op == opDecide {
		c.Bool(&cmd.Refereed)
		canon.U64(c, &cmd.Price)
		listingDetails(&cmd.Listing, c)
	}
	if cmd.Op == opStart {
		canon.U8(c, &cmd.Announce)
	}
	if cmd.Op == opEnd {
		c.Bool(&cmd.Stopped)
	}
	if cmd.Op == opDecide || cmd.Op == opStart {
		cmd.Upload.Fields(c)
	}
}

func (cmd *oldCommand) fieldsV2(c *canon.Codec) {
	canon.U8(c, &cmd.Op)
	c.String(&cmd.Channel)
	if cmd.Op == opStart {
		c.Fixed(cmd.Nonce[:])
		canon.List(c, &cmd.Ladder, proof.MaxRenditions)
		return
	}
	canon.U64(c, &cmd.Broadcast)
	canon.U64(c, &cmd.Position)
	if cmd.Op == opEnd || cmd.Op == opSkip || cmd.Op == opLeap {
		return
	}
	cmd.Source.Fields(c)
	canon.U32(c, &cmd.DurationMs)
	c.Bool(&cmd.Discontinuity)
	cmd.Ingested.Fields(c)
	canon.U32(c, &cmd.AgeMs)
	if cmd.Op == opDecide {
		listingFieldsV1(&cmd.Listing, c)
		canon.U64(c, &cmd.Until)
	}
}

func (s *Sender) decodeV5(c *canon.Codec) {
	const gone, alwaysSet = 1 << 0, 1<<1 | 1<<7
	var flags uint8
	canon.U32(c, &s.UnreadMs)
	canon.U64(c, &s.Follows)
	c.Fixed(make([]byte, 5)) // No release has set these.
	c.Bool(&s.Yields)
	canon.U8(c, &flags)
	c.Require(flags&^gone == alwaysSet)
	s.Gone = flags&gone != 0
	canon.U64(c, &s.Ends)
}

type oldAnswer outbox.Answer

func (a *oldAnswer) Fields(c *canon.Codec) {
	canon.U64(c, &a.Number)
	c.Bool(&a.Taken)
	canon.U32(c, &a.WaitMs)
}

type oldRound struct{ answers []oldAnswer }

func (r *oldRound) Fields(c *canon.Codec) { canon.List(c, &r.answers, outbox.MaxCollected) }

type oldReport outbox.Report

func (r *oldReport) Fields(c *canon.Codec) {
	canon.U8(c, &r.Turn)
	canon.U32(c, &r.Times)
	c.String(&r.Operator)
}
