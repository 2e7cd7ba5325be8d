package cues

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file has the part of SCTE 35 that says when a break starts and ends. A section is passed on whole, so nothing else of it is lost.

const (
	spliceTable              = 0xfc
	spliceInsert, timeSignal = 5, 6
	segmentationDescriptor   = 2
	// maxPlannedMs keeps a wild duration from overflowing.
	maxPlannedMs = 24 * 3_600_000
)

// breakStarts has the types of segmentation that start a break, an advertisement, a placement opportunity or an ad block. The next type ends it.
var breakStarts = []uint64{0x22, 0x30, 0x32, 0x34, 0x36, 0x44, 0x46}

var errDamaged = errors.New("SCTE-35 that is damaged or encrypted")

// A bitReader reads zeros past its end, and is then cut.
type bitReader struct {
	data []byte
	at   int
	cut  bool
}

func (r *bitReader) bits(n int) uint64 {
	value, err := bits.ReadBits(r.data, &r.at, n)
	r.cut = r.cut || err != nil
	return value
}

func (r *bitReader) flag() bool { return r.bits(1) == 1 }

// spliceTime reports false for one with no time.
func (r *bitReader) spliceTime() (mpegts.Time, bool) {
	if !r.flag() {
		r.bits(7)
		return 0, false
	}
	r.bits(6)
	return mpegts.Time(r.bits(33)), true
}

func plannedMs(ticks uint64) uint32 { return uint32(min(ticks/mpegts.TicksPerMs, maxPlannedMs)) }

func readSCTE35(section []byte) (Timed, error) {
	r := &bitReader{data: section}
	table, _, encrypted, _, adjustment := r.bits(8), r.bits(24), r.flag(), r.bits(6), r.bits(33)
	_, command := r.bits(32), r.bits(8)
	if table != spliceTable || encrypted || r.cut || mpegts.SectionSum(section) != 0 {
		return Timed{}, errDamaged
	}
	var c Timed
	switch command {
	case spliceInsert:
		c = r.spliceInsert()
	case timeSignal:
		c = r.timeSignal()
	}
	switch {
	case r.cut:
		return Timed{}, errDamaged
	case c.Kind == 0 && !c.Cancels:
		return Timed{}, ErrIgnored
	case len(section) > proof.MaxSCTE35Bytes:
		return Timed{}, fmt.Errorf("SCTE-35 of over %d bytes", proof.MaxSCTE35Bytes)
	case c.Kind == proof.BreakEnd:
		c.PlannedMs = 0
	}
	c.At, c.Data = c.At.Add(int64(adjustment)), bytes.Clone(section)
	return c, nil
}

func (r *bitReader) spliceInsert() (c Timed) {
	c.Event, c.Cancels = uint32(r.bits(32)), r.flag()
	if r.bits(7); c.Cancels {
		return c
	}
	out, wholeProgram, hasDuration, immediate, _ := r.flag(), r.flag(), r.flag(), r.flag(), r.bits(4)
	if c.Kind = proof.BreakEnd; out {
		c.Kind = proof.BreakStart
	}
	components, timed := uint64(1), false
	if !wholeProgram {
		components = r.bits(8)
	}
	for range components {
		if !wholeProgram {
			r.bits(8)
		}
		if !immediate {
			c.At, timed = r.spliceTime()
		}
	}
	if c.Immediate = !timed; hasDuration {
		r.bits(7)
		c.PlannedMs = plannedMs(r.bits(33))
	}
	return c
}

// timeSignal goes by the first descriptor that starts a break, or else by the first that ends or cancels one.
func (r *bitReader) timeSignal() (c Timed) {
	at, timed := r.spliceTime()
	for end := 8*int(r.bits(16)) + r.at; r.at < end && !r.cut && c.Kind != proof.BreakStart; {
		tag, length := r.bits(8), int(r.bits(8))
		next := r.at + 8*length
		if tag == segmentationDescriptor && r.bits(32) == uint64(binary.BigEndian.Uint32([]byte("CUEI"))) {
			if found := r.segmentation(); found.Kind == proof.BreakStart || c.Kind == 0 && (found.Kind != 0 || found.Cancels) {
				c = found
			}
		}
		r.at = next
	}
	c.At, c.Immediate = at, !timed
	return c
}

func (r *bitReader) segmentation() (c Timed) {
	c.Event, c.Cancels = uint32(r.bits(32)), r.flag()
	if r.bits(7); c.Cancels {
		return c
	}
	wholeProgram, hasDuration, _ := r.flag(), r.flag(), r.bits(6)
	if !wholeProgram {
		components := int(r.bits(8))
		r.at += 48 * components
	}
	if hasDuration {
		c.PlannedMs = plannedMs(r.bits(40))
	}
	_, idBytes := r.bits(8), int(r.bits(8))
	r.at += 8 * idBytes
	switch kind := r.bits(8); {
	case slices.Contains(breakStarts, kind):
		c.Kind = proof.BreakStart
	case slices.Contains(breakStarts, kind-1):
		c.Kind = proof.BreakEnd
	}
	return c
}

// BreakStart returns a splice_insert that leaves the programme at once, and returns by itself.
func BreakStart(event, plannedMs uint32) proof.Cue {
	const outNow, autoReturn = 0xff, 0xfe << 32
	duration := binary.BigEndian.AppendUint64(nil, autoReturn|uint64(plannedMs)*mpegts.TicksPerMs)[3:]
	return proof.Cue{Kind: proof.BreakStart, PlannedMs: plannedMs, Data: insertSection(event, outNow, duration)}
}

// PlannedEnd returns the splice_insert that ends a break whose time is up. Playlist groups store it, so its bytes must never change.
func PlannedEnd(start proof.Cue) proof.Cue {
	const inNow = 0x5f
	read, _ := readSCTE35(start.Data) // A publisher's own may have no event.
	return proof.Cue{Kind: proof.BreakEnd, PlannedMs: start.PlannedMs, Data: insertSection(read.Event, inNow, nil)}
}

func insertSection(event uint32, flags byte, duration []byte) []byte {
	command := slices.Concat(binary.BigEndian.AppendUint32(nil, event), []byte{0x7f, flags}, duration, make([]byte, 4))
	const headerBytes, loopBytes, sumBytes = 11, 2, 4
	header := []byte{spliceTable, 0x30, byte(headerBytes + len(command) + loopBytes + sumBytes), 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, byte(len(command)), spliceInsert}
	section := slices.Concat(header, command, make([]byte, loopBytes))
	return binary.BigEndian.AppendUint32(section, mpegts.SectionSum(section))
}
