// Package cues reads and writes timed metadata, as ID3, and the marks of ad breaks, as SCTE-35.
package cues

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A Timed is a cue from an encoder.
type Timed struct {
	proof.Cue
	// At is on the encoder's clock, unless the cue is Immediate.
	At mpegts.Time
	Splice
}

// A Splice is what a section says beside its kind, time and duration. A tag of ID3 has only Immediate.
type Splice struct {
	Immediate bool
	// Event names an ad break. Encoders repeat its marks.
	Event uint32
	// Depth is higher for a kind of break that lies within another, as an advertisement does in a placement opportunity.
	Depth uint8
	// Cancels says that it is no cue, and takes back those of its event that are not due yet.
	Cancels bool
}

// ErrIgnored is for a message that is sound, and has nothing for viewers, such as a heartbeat.
var ErrIgnored = errors.New("it marks no ad break")

// ReadTag takes one of ID3 that an mpegts.Reader has found. Its errors name what was wrong, for the channel's health.
func ReadTag(f mpegts.Frame) (Timed, error) {
	switch size := mpegts.ID3Size(f.Data); {
	case size == 0:
		return Timed{}, errors.New("timed metadata that is not ID3, such as KLV")
	case size > proof.MaxID3Bytes:
		return Timed{}, fmt.Errorf("timed metadata of over %d bytes", proof.MaxID3Bytes)
	case size != len(f.Data):
		return Timed{}, errors.New("an ID3 tag that is cut short")
	}
	return Timed{Cue: proof.Cue{Kind: proof.Metadata, Data: bytes.Clone(f.Data)}, At: f.PTS, Splice: Splice{Immediate: f.Untimed}}, nil
}

// TextTag returns an ID3v2.4 tag with one TXXX frame, in UTF-8.
func TextTag(description, text string) []byte {
	const utf8 = 3
	size := func(n int) []byte {
		return []byte{byte(n >> 21 & 0x7f), byte(n >> 14 & 0x7f), byte(n >> 7 & 0x7f), byte(n & 0x7f)}
	}
	body := fmt.Appendf(nil, "%c%s\x00%s\x00", utf8, description, text)
	frame := fmt.Appendf(nil, "TXXX%s\x00\x00%s", size(len(body)), body)
	return fmt.Appendf(nil, "ID3\x04\x00\x00%s%s", size(len(frame)), frame)
}
