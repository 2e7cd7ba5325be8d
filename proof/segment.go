package proof

import (
	"slices"

	"github.com/tombola-live/tombola/proof/canon"
)

// Limits that every node applies.
const (
	// MaxRenditions is the longest ladder.
	MaxRenditions = 8
	// MaxSourceBytes bounds a source with its lead-in: 10 s at 25 Mbit/s.
	MaxSourceBytes = 32 << 20
	// MaxOutputBytes bounds one rendition of one segment.
	MaxOutputBytes = 32 << 20
	// MaxDurationMs is the longest segment that still rounds to the target duration of 2 s.
	MaxDurationMs = 2499
)

// A Position is a segment's place in its channel, and its HLS media sequence number.
type Position uint64

// A Source describes one segment as it was broadcast. The broadcaster signs it,
// or a gateway's run key does under a Delegation.
type Source struct {
	Channel string
	// Broadcast numbers the channel's broadcasts. A later one fences this one.
	Broadcast uint64
	Position  Position
	// Hash covers the MPEG-TS bytes, which begin at a keyframe.
	Hash       Hash
	DurationMs uint32
	// LeadIn is how many video frames, in display order, are there only to decode the rest.
	LeadIn uint32
	// Frames is how many video frames after the lead-in belong to the segment; 0 without video.
	Frames uint32
	// Discontinuity says that timestamps or the picture do not follow on from the position before.
	Discontinuity bool
	// Time is when the first frame reached the signer, less any backlog, in Unix ms by its clock. FrameRate is nominal,
	// in frames for 1,000 s, and 0 without video. A source of version 1 has neither.
	Time      uint64
	FrameRate uint32
	// KeyframeShare tells a fresh encoder how still the picture is. It is the percentage of two seconds' bytes that one keyframe
	// took, just before this segment, or 0 if that is not known. A source of version 1 has none.
	KeyframeShare uint8
	// Slate says that a gateway made it, under a Delegation, while no sender was connected. Its bytes are listed as every rendition but the audio.
	Slate bool
	Signed
}

// The renditions that a channel can add, and that need no worker: the source's own bytes, and its audio alone.
const (
	SourceRendition = "source"
	AudioRendition  = "audio"
)

// A source's flags take the byte in which version 1 has only its discontinuity.
const (
	flagDiscontinuity = 1 << iota
	flagTimed
	flagSlate
)

// Version is 2 for a source with a Time, and otherwise 1. A proof has the version of its source.
func (s *Source) Version() uint8 {
	if s.Time == 0 {
		return 1
	}
	return 2
}

// Tag implements Statement.
func (s *Source) Tag() string {
	if s.Version() == 1 {
		return "tombola/source/1"
	}
	return "tombola/source/2"
}

// Fields implements canon.Value, for both versions.
func (s *Source) Fields(c *canon.Codec) {
	c.String(&s.Channel)
	canon.U64(c, &s.Broadcast)
	canon.U64(c, &s.Position)
	s.Hash.Fields(c)
	canon.U32(c, &s.DurationMs)
	canon.U32(c, &s.LeadIn)
	canon.U32(c, &s.Frames)
	var flags uint8
	if s.Discontinuity {
		flags |= flagDiscontinuity
	}
	if s.Version() == 2 {
		flags |= flagTimed
	}
	if s.Slate {
		flags |= flagSlate
	}
	canon.U8(c, &flags)
	c.Require(flags <= flagDiscontinuity|flagTimed|flagSlate)
	if c.Decoding() {
		s.Slate = flags&flagSlate != 0
		s.Discontinuity, s.Time, s.FrameRate, s.KeyframeShare = flags&flagDiscontinuity != 0, 0, 0, 0
	}
	if flags&flagTimed != 0 {
		canon.U64(c, &s.Time)
		canon.U32(c, &s.FrameRate)
		canon.U8(c, &s.KeyframeShare)
		c.Require(s.Time != 0)
	}
	c.Fixed(s.Signature[:])
}

// A Profile is one rung of a ladder.
type Profile struct {
	Name string `json:"name" yaml:"name"`
	// Height bounds the picture's shorter side. A smaller picture is not enlarged.
	Height uint16 `json:"height" yaml:"height"`
	// Kbps is the video's bitrate.
	Kbps uint32 `json:"kbps" yaml:"kbps"`
	// MaxFrameRate caps the frames in a second, or is 0. A faster source has every second frame kept, or every third, and so on.
	MaxFrameRate uint16 `json:"max_frame_rate,omitempty" yaml:"max_frame_rate,omitempty"`
}

// Transcoded reports whether the rung is a worker's job. In a broadcast's ladder, the source and the audio have only a name.
func (p *Profile) Transcoded() bool { return p.Height > 0 }

// Transcoded returns those of a broadcast's renditions that workers make.
func Transcoded(renditions []Profile) []Profile {
	return slices.DeleteFunc(slices.Clone(renditions), func(p Profile) bool { return !p.Transcoded() })
}

// flagCapped is the top bit of a profile's bitrate. It says that a cap on the frame rate follows.
const flagCapped = 1 << 31

// Fields implements canon.Value.
func (p *Profile) Fields(c *canon.Codec) {
	c.String(&p.Name)
	canon.U16(c, &p.Height)
	kbps := p.Kbps &^ flagCapped
	if p.MaxFrameRate != 0 {
		kbps |= flagCapped
	}
	canon.U32(c, &kbps)
	if c.Decoding() {
		p.Kbps, p.MaxFrameRate = kbps&^flagCapped, 0
	}
	if kbps&flagCapped != 0 {
		canon.U16(c, &p.MaxFrameRate)
		c.Require(p.MaxFrameRate != 0)
	}
}

// CapTolerance is the shortest steady interval between frames that a cap allows, in hundredths of the cap's own.
// So a source that is measured at 31 or 32 frames a second is not halved by a cap of 30.
const CapTolerance = 92

// FrameStep says that one frame in so many is kept, of a steady source with that many frames in 1,000 s.
func (p *Profile) FrameStep(sourceRate uint32) uint32 {
	if p.MaxFrameRate == 0 {
		return 1
	}
	most := 100 * 1000 * uint64(p.MaxFrameRate)
	return uint32(max((CapTolerance*uint64(sourceRate)+most-1)/most, 1))
}

// FrameRate returns the rendition's frames in 1,000 s, from the source's. A cap of 30 makes 25 of 50, and 29.97 of 59.94.
func (p *Profile) FrameRate(sourceRate uint32) uint32 { return sourceRate / p.FrameStep(sourceRate) }

// DefaultLadder returns the renditions of a channel that sets none, highest first.
func DefaultLadder() []Profile {
	return []Profile{{"720p", 720, 3000, 0}, {"480p", 480, 1400, 30}, {"360p", 360, 700, 30}, {"240p", 240, 400, 30}}
}

// A Job is one rendition of one segment. It has exactly one right output.
type Job struct {
	Channel  string
	Position Position
	// Source is the Digest of the Source statement.
	Source  Hash
	Profile Profile
	Engine  string
}

// Fields implements canon.Value.
func (j *Job) Fields(c *canon.Codec) {
	c.String(&j.Channel)
	canon.U64(c, &j.Position)
	j.Source.Fields(c)
	j.Profile.Fields(c)
	c.String(&j.Engine)
}

// ID names the job in a ticket.
func (j *Job) ID() Hash { return Sum(canon.Marshal(j)) }

// A Receipt is a worker's or a referee's word that Output is the result of Job.
type Receipt struct {
	Job Job
	// Ticket is the Digest of the ticket that paid for the job; zero from a referee.
	Ticket Hash
	Output Hash
	Worker Key
	Signed
}

// Tag implements Statement.
func (*Receipt) Tag() string { return "tombola/receipt/1" }

// Fields implements canon.Value.
func (s *Receipt) Fields(c *canon.Codec) {
	s.Job.Fields(c)
	s.Ticket.Fields(c)
	s.Output.Fields(c)
	s.Worker.Fields(c)
	c.Fixed(s.Signature[:])
}
