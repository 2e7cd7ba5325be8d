package record

import (
	"context"
	"fmt"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An Outcome is what a broadcaster was told about a segment.
type Outcome uint8

// The outcomes.
const (
	// Listed means that at least one rendition was listed.
	Listed Outcome = iota + 1
	Gap
	NoFunds
	Overloaded
	// Unknown is any other error, or no answer. The segment may have been listed all the same.
	Unknown
	// Short is real video whose source lacks its last frames. That part may have been listed.
	Short
)

// A Segment is one that a broadcaster offered. It is written when the publisher is done with it,
// however many gateways that took.
type Segment struct {
	Channel uint32
	// Due is when its last byte left the encoder, by the plan. It is the time of ingest that the
	// publisher tells gateways. Before Began, when its header left, no gateway had any of the segment, and before
	// Sent, when its trailer left, none had all. They are the same for one that was sent whole.
	Due, Began, Sent, Answered Time
	// Lag is the most that any frame was handed to the publisher after its capture.
	Lag Time
	// Placed says that the segment got a position. If not, Source has no Broadcast, Position or Hash.
	// After NoFunds or Overloaded, the channel's next segment may take the same position.
	Placed bool
	// Source is the statement that was sent, without its signature.
	Source proof.Source
	// Seed, Index and Bytes give the source's bytes again.
	Seed, Index uint64
	Bytes       uint32
	Outcome     Outcome
	// Error is the publisher's, if it had one.
	Error string
}

// Fields implements canon.Value.
func (e *Segment) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	times(c, &e.Due, &e.Began, &e.Sent, &e.Answered, &e.Lag)
	c.Bool(&e.Placed)
	c.String(&e.Source.Channel)
	canon.U64(c, &e.Source.Broadcast)
	canon.U64(c, &e.Source.Position)
	e.Source.Hash.Fields(c)
	canon.U32(c, &e.Source.DurationMs)
	canon.U32(c, &e.Source.Frames)
	c.Bool(&e.Source.Discontinuity)
	canon.U64(c, &e.Source.Time)
	canon.U32(c, &e.Source.FrameRate)
	canon.U8(c, &e.Source.KeyframeShare)
	canon.U64(c, &e.Seed)
	canon.U64(c, &e.Index)
	canon.U32(c, &e.Bytes)
	canon.U8(c, &e.Outcome)
	c.String(&e.Error)
}

// Outputs makes the segment's source again, and returns the hash of the one right output for each profile.
func (e *Segment) Outputs(ladder []proof.Profile) ([]proof.Hash, error) {
	data, _ := filler.Source(e.Seed, e.Index, int(e.Bytes), e.Source.DurationMs)
	if proof.Sum(data) != e.Source.Hash {
		return nil, fmt.Errorf("this build cannot make the source of %s at position %d again", e.Source.Channel, e.Source.Position)
	}
	source, err := engine.Expect(engine.Builtin, &e.Source, data)
	if err != nil {
		return nil, err
	}
	builtin, err := engine.New(&identity.Network{Engine: engine.Builtin})
	if err != nil {
		return nil, err
	}
	hashes := make([]proof.Hash, len(ladder))
	for i, profile := range ladder {
		output, err := engine.Run(context.Background(), builtin, source, profile)
		if err != nil {
			return nil, err
		}
		hashes[i] = proof.Sum(output)
	}
	return hashes, nil
}

// A PushAttempt is a publisher's request to one gateway that failed, or that it gave up for another's answer.
type PushAttempt struct {
	Channel uint32
	Gateway uint16
	// Path says what was asked. Only a segment has a Position.
	Path           string
	Position       proof.Position
	Sent, Received Time
	Error          string
	// Silent says that the request went on, and that the gateway owed a sign of life and gave none from Sent to Received.
	Silent bool
}

// Fields implements canon.Value.
func (e *PushAttempt) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	canon.U16(c, &e.Gateway)
	c.String(&e.Path)
	canon.U64(c, &e.Position)
	times(c, &e.Sent, &e.Received)
	c.String(&e.Error)
	c.Bool(&e.Silent)
}

// A Request is one HTTP GET about a channel.
type Request struct {
	// Viewer is 0 for the observer, from 1 up for a viewer's probe, or has the bit Witness or Player. The observer has one
	// reader for each rendition of each channel. A reader sends one request for a playlist at a time, and all its events are in one file.
	Viewer    uint32
	Gateway   uint16
	Channel   uint32
	Rendition uint8
	// Received is when the answer was complete, or the reader gave up.
	Sent, Received Time
	// Status is HTTP's, or 0 if no answer came.
	Status uint16
}

func (r *Request) fields(c *canon.Codec) {
	canon.U32(c, &r.Viewer)
	canon.U16(c, &r.Gateway)
	canon.U32(c, &r.Channel)
	canon.U8(c, &r.Rendition)
	times(c, &r.Sent, &r.Received)
	canon.U16(c, &r.Status)
}

// A Playlist is one read of a media playlist. Without Status 200 only the request is filled in.
type Playlist struct {
	Request
	// Blocking says that the request had _HLS_msn=Wait.
	Blocking bool
	Wait     proof.Position
	// The playlist had Count entries, from media sequence number First.
	First proof.Position
	Count uint32
	// Discontinuities is EXT-X-DISCONTINUITY-SEQUENCE.
	Discontinuities uint64
	Ended           bool
	// Changes holds, in order, each entry that the same reader's last playlist with Status 200 did not
	// have, or had otherwise. All the other entries were as in that playlist.
	Changes []Entry
	// Malformed says why the body could not be read as a playlist.
	Malformed string
}

// Fields implements canon.Value.
func (e *Playlist) Fields(c *canon.Codec) {
	e.fields(c)
	c.Bool(&e.Blocking)
	canon.U64(c, &e.Wait)
	canon.U64(c, &e.First)
	canon.U32(c, &e.Count)
	canon.U64(c, &e.Discontinuities)
	c.Bool(&e.Ended)
	canon.List(c, &e.Changes, 1<<20)
	c.String(&e.Malformed)
}

// An Entry is one segment of a media playlist.
type Entry struct {
	// Position is its media sequence number, by its place in the playlist.
	Position proof.Position
	// Named and Hash are from its URI. A gap has Named equal to Position, and no Hash.
	Named         proof.Position
	Hash          proof.Hash
	DurationMs    uint32
	Gap           bool
	Discontinuity bool
	// Date is EXT-X-PROGRAM-DATE-TIME in Unix ms, or 0.
	Date int64
}

// Fields implements canon.Value.
func (e *Entry) Fields(c *canon.Codec) {
	canon.U64(c, &e.Position)
	canon.U64(c, &e.Named)
	e.Hash.Fields(c)
	canon.U32(c, &e.DurationMs)
	c.Bool(&e.Gap)
	c.Bool(&e.Discontinuity)
	canon.U64(c, &e.Date)
}

// A Fetch is one request for the bytes of an entry in the viewer's last playlist.
type Fetch struct {
	Request
	Position proof.Position
	// Listed is the hash in the playlist, and Got that of the body if Status is 200.
	Listed, Got proof.Hash
}

// Fields implements canon.Value.
func (e *Fetch) Fields(c *canon.Codec) {
	e.fields(c)
	canon.U64(c, &e.Position)
	e.Listed.Fields(c)
	e.Got.Fields(c)
}

// A Proof is one request for the proof of an entry in the viewer's last playlist.
type Proof struct {
	Request
	Position proof.Position
	Listed   proof.Hash
	// Body is for proof.Parse, if Status is 200. The viewer has not checked it.
	Body []byte
}

// Fields implements canon.Value.
func (e *Proof) Fields(c *canon.Codec) {
	e.fields(c)
	canon.U64(c, &e.Position)
	e.Listed.Fields(c)
	c.Bytes(&e.Body)
}

func times(c *canon.Codec, fields ...*Time) {
	for _, t := range fields {
		canon.U64(c, t)
	}
}
