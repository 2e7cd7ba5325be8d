package proof

import (
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/proof/canon"
)

// maxKept is more segments than a recording can have.
const maxKept = 1 << 20

// A KeptSource is the chain of statements behind the source of a segment that was never listed.
// It has no seal, so it cannot stand for a segment in any playlist.
type KeptSource struct {
	Channel Channel
	// Delegation is set when Gateway signed the source, and nil when the broadcaster did.
	Delegation *Delegation
	Source     Source
	Gateway    Certificate
}

// Fields implements canon.Value.
func (k *KeptSource) Fields(c *canon.Codec) {
	k.Channel.Fields(c)
	canon.Optional(c, &k.Delegation)
	k.Source.Fields(c)
	k.Gateway.Fields(c)
}

// Entry returns its place in an index, if it has so many bytes.
func (k *KeptSource) Entry(bytes int) KeptEntry {
	s := &k.Source
	return KeptEntry{Time: s.Time, Broadcast: s.Broadcast, Position: s.Position, DurationMs: s.DurationMs, Bytes: uint32(bytes)}
}

// Verify checks every link from the network's key to a source's bytes, which an index of that channel lists with this entry.
func (k *KeptSource) Verify(network Key, channel string, entry KeptEntry, data []byte) error {
	chain := Proof{Channel: k.Channel, Delegation: k.Delegation, Source: k.Source, Gateway: k.Gateway}
	switch err := chain.verifyInput(network, Segment{Channel: channel, Position: entry.Position}, &k.Source); {
	case err != nil:
		return err
	case k.Source.Hash != Sum(data):
		return errors.New("the bytes are not the source that was signed")
	case k.Entry(len(data)) != entry:
		return errors.New("the statement is that of another source")
	}
	return nil
}

// A KeptEntry names one kept source. A position can have several, if it was used again.
type KeptEntry struct {
	// Time, Broadcast, Position and DurationMs are those of its Source.
	Time       uint64
	Broadcast  uint64
	Position   Position
	DurationMs uint32
	Bytes      uint32
}

// Fields implements canon.Value.
func (e *KeptEntry) Fields(c *canon.Codec) {
	canon.U64(c, &e.Time)
	canon.U64(c, &e.Broadcast)
	canon.U64(c, &e.Position)
	canon.U32(c, &e.DurationMs)
	canon.U32(c, &e.Bytes)
}

// A KeptIndex is a recorder's word on which sources were kept beside a recording.
type KeptIndex struct {
	// ID is the recording's.
	ID      string
	Channel string
	// Kept has the sources, in order. Dropped has those for which no recorder had room.
	Kept, Dropped []KeptEntry
	// Missing has the recording's gaps that are in neither list.
	Missing  []Position
	Recorder Certificate
	Signed
}

// Tag implements Statement.
func (*KeptIndex) Tag() string { return "tombola/kept-index/1" }

// Fields implements canon.Value.
func (x *KeptIndex) Fields(c *canon.Codec) {
	c.String(&x.ID)
	c.String(&x.Channel)
	canon.List(c, &x.Kept, maxKept)
	canon.List(c, &x.Dropped, maxKept)
	canon.ListOf(c, &x.Missing, maxKept, func(p *Position, c *canon.Codec) { canon.U64(c, p) })
	x.Recorder.Fields(c)
	c.Fixed(x.Signature[:])
}

// ReadKeptIndex parses an index, and checks that a recorder of this network signed it.
func ReadKeptIndex(network Key, data []byte) (*KeptIndex, error) {
	var x KeptIndex
	if err := canon.Unmarshal(data, &x); err != nil {
		return nil, fmt.Errorf("not an index of kept sources: %w", err)
	}
	if err := verifyRecorder(network, &x.Recorder, "index of kept sources", &x); err != nil {
		return nil, err
	}
	return &x, nil
}
