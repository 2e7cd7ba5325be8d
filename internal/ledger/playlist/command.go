package playlist

import (
	"time"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Limits and times that every replica must agree on.
const (
	// Deadline is the age at which an undecided segment becomes a gap.
	Deadline = 6 * time.Second
	// Silence is how long a broadcast may open nothing before viewers are told that it ended.
	Silence = time.Minute
	// Afterlife is how long after its Until an entry is still known, though not listed.
	Afterlife = 20 * time.Second
	// MaxAhead bounds how far past the decided prefix a position may be opened.
	MaxAhead = 128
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

	// snapshotVersion 2 added leases, holders, uploads and the details of a listing, 3 bars, doubted uploads and sessions,
	// and 4 senders, the fates of uploads, and lanes of notices.
	snapshotVersion = 4
	// logVersion 2 added OpSkip, and 3 to 5 the same as snapshots 2 to 4. An older entry means what it always did.
	logVersion = 5
)

// An Op is what a Command asks for.
type Op uint8

// The operations. Each is safe to repeat.
const (
	// OpStart begins a broadcast, and fences the one before it, unless that is a later sender's.
	OpStart Op = iota + 1
	// OpOpen records a position's source, and starts its deadline.
	OpOpen
	// OpDecide settles a position, which it opens if need be.
	OpDecide
	// OpEnd says that a broadcast has no positions from Position on.
	OpEnd
	// OpSkip says that a broadcast's positions before Position are overdue. Those that are pending become gaps.
	OpSkip
	// OpLease says that a position's segment has begun to arrive. It binds no source, and starts a deadline from the nominal end.
	OpLease
	// OpDispute says that an output of the position has failed a check at this gateway.
	OpDispute
	// OpYield says that a leased segment broke off, and may come to another gateway. Its deadline stands. Only released gateways sent it.
	OpYield
	// OpAbort says that a leased segment broke off for good. It becomes a gap.
	OpAbort
	// OpCollect asks for some of the group's notices, and says what became of the last. It names no channel.
	OpCollect
	// OpBar passes on the money group's word that a channel's broadcast must end, or that the channel is suspended or no longer is.
	OpBar
	// OpNote is a Lease by a gateway that refuses the segment. It starts the deadline, and takes nothing.
	OpNote
	// OpUploaded says that a broadcast has cut all of an upload.
	OpUploaded
	// OpRecall changes nothing. Only the first logs of version 5 have it.
	OpRecall
	// OpFinish is End for an uploader that has no broadcast at this gateway. It names the last upload, if the uploader did.
	OpFinish
	// OpReport asks for a notice about the account or the worker that stands in the channel's place.
	OpReport
	// OpTold says, after a restore, what the webhook's service has last heard of the channel. Only an admin sends it.
	OpTold
	// OpAnnounce asks for the notices of every broadcast on air that began without asking. It names no channel.
	OpAnnounce
	// OpForget passes on the money group's word that it has dropped a deleted channel, whose bar had fewer ends than this one.
	OpForget
	// OpAttribute asks whose an upload is, and what became of it if it is a retry.
	OpAttribute
	// OpLeap says that a broadcast has reached Position, which is too far ahead. It brings that within reach, and all that it passes are gaps.
	OpLeap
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

// A Command is one request about one channel.
type Command struct {
	Op      Op
	Channel string

	// Start only.
	Nonce  [16]byte
	Ladder []proof.Profile
	// Session, if not 0, is a number that the encoder's handshake proves, and that it draws anew for each connection.
	Session uint64
	// Announce asks for a Notice when the broadcast starts and ends, and for each of its gaps.
	Announce Announcement
	Sender   Sender
	// LeastNumber is the lowest that the broadcast may have.
	LeastNumber uint64

	// End only. Stopped says that the broadcaster did not ask for it.
	Stopped bool

	// The upload that the broadcast begins with, or that the segment is a part of.
	Upload Upload
	// Start, Uploaded and Attribute. UploadHash covers all of its bytes, and is 0 while it is arriving. Segments is how many Uploaded made of them.
	UploadHash uint64
	Segments   uint32
	// Start and Attribute. Closing asks about a closing playlist, whose last file has that number and name.
	Marks   Marks
	Closing bool
	// Decide and Dispute. EarlierUploads is how many before that one have a part of the segment.
	EarlierUploads uint8
	// Bar and Forget.
	Bar Bar
	// Collect only.
	Round *Round
	// Report and Told.
	Report *Report

	// All but Start.
	Broadcast uint64
	Position  proof.Position

	// All but Start, End and Skip. Open and Decide give the Digest of the source, and the moment of its end.
	// The rest give that of the header, and Lease its nominal duration and beginning. Ingested's clock names the gateway.
	Source        proof.Hash
	DurationMs    uint32
	Discontinuity bool
	Ingested      Reading
	// AgeMs is the leader's upper bound on the time from Ingested to the making of the Batch.
	AgeMs uint32
	// Displaces is the leader's word that the gateway with this clock is gone, or has let the position go. Behind any other holder, a Lease, an Open or the Start of a retry waits.
	Displaces uint64
	// Sole is a publisher's word, in an Open or a Decide, that no other gateway had been sent the trailer.
	// No worker signs for an output before the trailer, so nothing of this segment can have failed a check elsewhere.
	Sole bool

	// Decide only. A gap needs no Until.
	Listing Listing
	Until   Time
	// Price is that of the listing's renditions.
	Price uint64
	// Checked says that every output was compared with another worker's, and Refereed that referees made them all.
	Checked, Refereed bool
	// Expires is the reading of Ingested's clock after which a listing must be reviewed again, or 0.
	// Stale is the leader's word that it had passed when the Batch was made.
	Expires int64
	Stale   bool

	// released marks a command of log 3 or earlier, whose leader said whether it waits. sentMs dated its publisher's request.
	released, waits bool
	sentMs          uint32
	// beforeV5 marks a command of log 4 or earlier.
	beforeV5 bool
}

// Fields implements canon.Value.
func (cmd *Command) Fields(c *canon.Codec) {
	switch cmd.fieldsV4(c); cmd.Op {
	case OpStart:
		cmd.Ingested.Fields(c)
		canon.U32(c, &cmd.AgeMs)
		if cmd.Sender.Fields(c); !cmd.Sender.early {
			canon.U64(c, &cmd.Displaces)
		}
		canon.U64(c, &cmd.LeastNumber)
		if canon.U64(c, &cmd.UploadHash); cmd.Upload.Sum != 0 && !cmd.Sender.guessed {
			cmd.Marks.Fields(c)
		}
	case OpAttribute:
		cmd.Upload.Fields(c)
		canon.U64(c, &cmd.UploadHash)
		cmd.Marks.Fields(c)
		c.Bool(&cmd.Closing)
	case OpLease, OpNote, OpFinish:
		cmd.Upload.Fields(c)
	case OpUploaded, OpRecall:
		cmd.Upload.Fields(c)
		canon.U64(c, &cmd.UploadHash)
		canon.U32(c, &cmd.Segments)
	case OpBar:
		c.Bool(&cmd.Bar.Fresh)
	case OpForget:
		cmd.Bar.Fields(c)
	case OpCollect:
		canon.Optional(c, &cmd.Round)
	case OpReport, OpTold:
		canon.Optional(c, &cmd.Report)
	}
}

func (cmd *Command) fieldsV4(c *canon.Codec) {
	switch cmd.fieldsV3(c); cmd.Op {
	case OpStart:
		canon.U64(c, &cmd.Session)
	case OpBar:
		cmd.Bar.Fields(c)
	case OpLease:
		canon.U64(c, &cmd.Displaces)
	case OpOpen:
		canon.U64(c, &cmd.Displaces)
		c.Bool(&cmd.Sole)
		cmd.Upload.Fields(c)
	case OpDispute:
		cmd.Upload.Fields(c)
		canon.U8(c, &cmd.EarlierUploads)
	case OpDecide:
		canon.U8(c, &cmd.EarlierUploads)
		c.Bool(&cmd.Sole)
		canon.U64(c, &cmd.Expires)
		c.Bool(&cmd.Stale)
	}
}

func (cmd *Command) fieldsV3(c *canon.Codec) {
	if cmd.fieldsV2(c); cmd.released {
		c.Bool(&cmd.waits)
	}
	if c.Bool(&cmd.Checked); cmd.released && (cmd.Op == OpLease || cmd.Op == OpOpen) {
		canon.U32(c, &cmd.sentMs)
	}
	if cmd.Op == OpDecide {
		c.Bool(&cmd.Refereed)
		canon.U64(c, &cmd.Price)
		cmd.Listing.details(c)
	}
	if cmd.Op == OpStart {
		canon.U8(c, &cmd.Announce)
	}
	if cmd.Op == OpEnd {
		c.Bool(&cmd.Stopped)
	}
	if cmd.Op == OpDecide || cmd.Op == OpStart {
		cmd.Upload.Fields(c)
	}
}

func (cmd *Command) fieldsV2(c *canon.Codec) {
	canon.U8(c, &cmd.Op)
	c.String(&cmd.Channel)
	if cmd.Op == OpStart {
		c.Fixed(cmd.Nonce[:])
		canon.List(c, &cmd.Ladder, proof.MaxRenditions)
		return
	}
	canon.U64(c, &cmd.Broadcast)
	canon.U64(c, &cmd.Position)
	if cmd.Op == OpEnd || cmd.Op == OpSkip || cmd.Op == OpLeap {
		return
	}
	cmd.Source.Fields(c)
	canon.U32(c, &cmd.DurationMs)
	c.Bool(&cmd.Discontinuity)
	cmd.Ingested.Fields(c)
	canon.U32(c, &cmd.AgeMs)
	if cmd.Op == OpDecide {
		cmd.Listing.fieldsV1(c)
		canon.U64(c, &cmd.Until)
	}
}

// Valid reports whether the command is within the limits, whatever the state.
func (cmd *Command) Valid() bool {
	if cmd.Op == OpCollect || cmd.Op == OpAnnounce {
		return cmd.Channel == "" && (cmd.Op == OpAnnounce || cmd.beforeV5 || cmd.Round != nil)
	}
	l := &cmd.Listing
	longest := max(len(cmd.Channel), len(l.Holders[0]), len(l.Holders[1]))
	for _, p := range cmd.Ladder {
		longest = max(longest, len(p.Name))
	}
	for _, r := range l.Renditions {
		longest = max(longest, len(r.Name), len(r.Codecs))
	}
	if cmd.Channel == "" || longest > MaxNameBytes || max(len(cmd.Ladder), len(l.Renditions)) > proof.MaxRenditions {
		return false
	}
	switch cmd.Op {
	case OpStart:
		return len(cmd.Ladder) > 0
	case OpReport:
		return cmd.Report.valid()
	case OpTold:
		return cmd.Report != nil
	case OpUploaded, OpRecall, OpAttribute:
		return cmd.Upload.Sum != 0
	case OpDispute, OpYield, OpAbort:
		return cmd.Source != proof.Hash{}
	case OpLease, OpNote, OpOpen, OpDecide:
		return cmd.Source != proof.Hash{} && cmd.DurationMs > 0 && cmd.DurationMs <= proof.MaxDurationMs
	}
	return cmd.Op == OpEnd || cmd.Op == OpSkip || cmd.Op == OpLeap || cmd.Op == OpBar || cmd.Op == OpForget || cmd.Op == OpFinish
}

// A Batch is one entry of a group's log. With no commands it is a tick.
//
// The group's clock keeps real time within an epoch, which is a stretch under one
// leader without a stall, and stands still between epochs. The first batch of an epoch
// therefore says what the gateways' clocks read, and every deadline is worked out again.
type Batch struct {
	Epoch uint64
	// Begins marks the first batch of the epoch. The others are void unless it was applied.
	Begins bool
	// Readings holds an upper bound on each gateway clock that the leader knows, if Begins.
	Readings []Reading
	// Elapsed is the time since the epoch's first batch was made.
	Elapsed Time
	// Hour labels the usage, in hours since 1970. It is 0 in logs from before usage was counted.
	Hour uint32
	// Date labels notices, in Unix ms.
	Date     uint64
	Commands []Command

	// beforeV5 marks a batch of log 4 or earlier.
	beforeV5 bool
}

// Fields implements canon.Value.
func (b *Batch) Fields(c *canon.Codec) {
	version := uint8(logVersion)
	canon.U8(c, &version)
	c.Require(version >= 1 && version <= logVersion)
	canon.U64(c, &b.Epoch)
	c.Bool(&b.Begins)
	canon.List(c, &b.Readings, MaxReadings)
	canon.U64(c, &b.Elapsed)
	if c.Decoding() {
		b.beforeV5 = version < 5
	}
	if version < 3 {
		b.Commands = decodeCommands[commandV2](c)
		return
	}
	switch canon.U32(c, &b.Hour); version {
	case 3:
		b.Commands = decodeCommands[commandV3](c)
	case 4:
		b.Commands = decodeCommands[commandV4](c)
	default:
		canon.U64(c, &b.Date)
		canon.List(c, &b.Commands, MaxCommands)
	}
}

// A Result answers one Command.
type Result struct {
	// Refusal is zero on success.
	Refusal Refusal
	// Broadcast answers Start.
	Broadcast Broadcast
	// Attribution answers Attribute. So does Listed, and a Start too, if all of its upload is listed.
	Attribution Attribution
	Listed      *ListedUpload
	// Entry answers Lease, Open and Decide, once the position is decided.
	Entry *Entry
	// Reopened answers a Lease or an Open of a position that was opened before, or that another gateway has held.
	Reopened bool
	// Behind is the clock of the gateway that the command must wait for, or 0, and At, for a Start, the position which that holds.
	// They are for the leader, which keeps such an answer back.
	Behind uint64
	At     proof.Position
	// DueIn, beside Behind or a Lease that is granted, is the time left until the position becomes a gap, or 0 if that is unknown.
	DueIn time.Duration
	// Notices answers Collect. Dropped counts those that were given up since the last answer to one.
	Notices []Notice
	Dropped uint64
	// Refused says that some notice that has been refused still waits.
	Refused bool
}

// Fields implements canon.Value.
func (r *Result) Fields(c *canon.Codec) {
	canon.U8(c, &r.Refusal)
	r.Broadcast.Fields(c)
	r.Attribution.Fields(c)
	canon.Optional(c, &r.Listed)
	canon.Optional(c, &r.Entry)
	c.Bool(&r.Reopened)
	canon.U64(c, &r.DueIn)
	canon.List(c, &r.Notices, MaxCollected)
	canon.U64(c, &r.Dropped)
	c.Bool(&r.Refused)
}
