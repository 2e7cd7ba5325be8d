package proof

import "github.com/tombola-live/tombola/proof/canon"

// Limits on a segment's cues.
const (
	// MaxSourceCues is how many its source may bring. As many again may have been posted.
	MaxSourceCues = 16
	MaxCues       = 2 * MaxSourceCues
	// MaxID3Bytes bounds an ID3 tag, and MaxSCTE35Bytes a section of SCTE-35.
	MaxID3Bytes    = 2048
	MaxSCTE35Bytes = 512
)

// A CueKind says what a Cue is.
type CueKind uint8

// The kinds of cue.
const (
	// Metadata is an item of timed metadata.
	Metadata CueKind = iota + 1
	// BreakStart and BreakEnd mark an ad break, where the segment begins.
	BreakStart
	BreakEnd
)

// A Cue is something that a segment tells its viewers beside its video.
type Cue struct {
	Kind CueKind
	// Offset is how long after the segment's first frame an item of metadata is due, in ticks of 90 kHz.
	Offset uint32
	// PlannedMs is how long a break is planned to last, or 0 if that is not known. An end has it unless it is the encoder's own.
	PlannedMs uint32
	// Data is an ID3 tag for metadata, and otherwise a section of SCTE-35.
	Data []byte
}

// Valid reports whether the cue is of a known kind, and within its limit.
func (c *Cue) Valid() bool {
	if c.Kind == Metadata {
		return len(c.Data) > 0 && len(c.Data) <= MaxID3Bytes
	}
	return (c.Kind == BreakStart || c.Kind == BreakEnd) && len(c.Data) > 0 && len(c.Data) <= MaxSCTE35Bytes
}

// Fields implements canon.Value.
func (c *Cue) Fields(codec *canon.Codec) {
	canon.U8(codec, &c.Kind)
	canon.U32(codec, &c.Offset)
	canon.U32(codec, &c.PlannedMs)
	codec.Bytes(&c.Data)
	codec.Require(c.Valid())
}

// sourceCuesTag tells cues from any other null packets.
const sourceCuesTag = "tombola/cues/1"

type sourceCues struct{ cues []Cue }

func (s *sourceCues) Fields(c *canon.Codec) {
	tag := sourceCuesTag
	c.String(&tag)
	c.Require(tag == sourceCuesTag)
	canon.List(c, &s.cues, MaxSourceCues)
}

// CuePackets returns the null packets with which a source ends if it has cues.
func CuePackets(cues []Cue) []byte { return nullPackets(&sourceCues{cues}) }

// CuesOfSource returns those with which a source ends, if any.
func CuesOfSource(source []byte) []Cue {
	var found sourceCues
	if _, ok := cutNullPackets(source, &found); !ok {
		return nil
	}
	return found.cues
}
