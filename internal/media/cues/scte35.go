package cues

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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

// startDepths has the types of segmentation that start a break. The next type ends it. From the outermost, they are a break,
// a provider's and a distributor's placement opportunity, an ad block and an advertisement.
var startDepths = map[uint64]uint8{0x22: 0, 0x34: insertDepth, 0x36: 2, 0x44: 3, 0x46: 3, 0x30: 4, 0x32: 4}

// insertDepth is that of a splice_insert.
const insertDepth = 1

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

// ReadMarks returns what a section says of ad breaks: at most its first cancellation, its outermost end and its outermost start, in that order.
// Its errors name what was wrong, for the channel's health.
func ReadMarks(section []byte) (marks []Timed, _ error) {
	all, err := readSection(section)
	for _, kind := range []proof.CueKind{0, proof.BreakEnd, proof.BreakStart} {
		if like := slices.DeleteFunc(slices.Clone(all), func(c Timed) bool { return c.Kind != kind }); len(like) > 0 {
			c := slices.MinFunc(like, func(a, b Timed) int { return cmp.Compare(a.Depth, b.Depth) })
			if c.Data = bytes.Clone(section); kind == proof.BreakEnd {
				c.PlannedMs = 0
			}
			marks = append(marks, c)
		}
	}
	return marks, err
}

// SpliceOf returns what a mark's section says of its kind. Playlist groups act on that, so a change of it needs a version.
func SpliceOf(mark proof.Cue) Splice {
	marks, _ := ReadMarks(mark.Data)
	if i := slices.IndexFunc(marks, func(c Timed) bool { return c.Kind == mark.Kind }); i >= 0 {
		return marks[i].Splice
	}
	return Splice{Depth: insertDepth} // A publisher's own may be anything.
}

// readSection returns all that a section starts, ends or cancels, which is at least one.
func readSection(section []byte) (all []Timed, _ error) {
	r := &bitReader{data: section}
	table, _, encrypted, _, adjustment := r.bits(8), r.bits(24), r.flag(), r.bits(6), r.bits(33)
	_, command := r.bits(32), r.bits(8)
	if table != spliceTable || encrypted || r.cut || mpegts.SectionSum(section) != 0 {
		return nil, errDamaged
	}
	switch command {
	case spliceInsert:
		all = []Timed{r.spliceInsert()}
	case timeSignal:
		all = r.timeSignal()
	}
	switch {
	case r.cut:
		return nil, errDamaged
	case len(all) == 0:
		return nil, ErrIgnored
	case len(section) > proof.MaxSCTE35Bytes:
		return nil, fmt.Errorf("SCTE-35 of over %d bytes", proof.MaxSCTE35Bytes)
	}
	for i := range all {
		all[i].At = all[i].At.Add(int64(adjustment))
	}
	return all, nil
}

func (r *bitReader) spliceInsert() (c Timed) {
	c.Event, c.Cancels = uint32(r.bits(32)), r.flag()
	if r.bits(7); c.Cancels {
		return c
	}
	out, wholeProgram, hasDuration, immediate, _ := r.flag(), r.flag(), r.flag(), r.flag(), r.bits(4)
	if c.Kind, c.Depth = proof.BreakEnd, insertDepth; out {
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

// timeSignal forgives damage that follows a start.
func (r *bitReader) timeSignal() (all []Timed) {
	at, timed := r.spliceTime()
	for end := 8*int(r.bits(16)) + r.at; r.at < end && !r.cut; {
		tag, length := r.bits(8), int(r.bits(8))
		next := r.at + 8*length
		if tag == segmentationDescriptor && r.bits(32) == uint64(binary.BigEndian.Uint32([]byte("CUEI"))) {
			if c := r.segmentation(); !r.cut && (c.Kind != 0 || c.Cancels) {
				c.At, c.Immediate = at, !timed
				all = append(all, c)
			}
		}
		r.at = next
	}
	r.cut = r.cut && !slices.ContainsFunc(all, isStart)
	return all
}

func isStart(c Timed) bool { return c.Kind == proof.BreakStart }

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
	kind := r.bits(8)
	if depth, starts := startDepths[kind]; starts {
		c.Kind, c.Depth = proof.BreakStart, depth
	} else if depth, ends := startDepths[kind-1]; ends {
		c.Kind, c.Depth = proof.BreakEnd, depth
	}
	return c
}

// BreakStart returns a splice_insert that leaves the programme at once, and returns by itself.
func BreakStart(event, plannedMs uint32) proof.Cue {
	const outNow, autoReturn = 0xff, 0xfe << 32
	duration := binary.BigEndian.AppendUint64(nil, autoReturn|uint64(plannedMs)*mpegts.TicksPerMs)[3:]
	return proof.Cue{Kind: proof.BreakStart, PlannedMs: plannedMs, Data: insertSection(event, outNow, duration)}
}

// UnplannedMs stands in for the length of a break that has none, in an end that is not its encoder's.
const UnplannedMs = math.MaxUint32

// PlannedEnd returns the splice_insert that ends a break for which its encoder has sent no end. Playlist groups store it, so its bytes must never change.
func PlannedEnd(start proof.Cue) proof.Cue {
	const inNow = 0x5f
	var event uint32 // A publisher's own may have none.
	if all, _ := readSection(start.Data); len(all) > 0 {
		event = all[max(slices.IndexFunc(all, isStart), 0)].Event
	}
	return proof.Cue{Kind: proof.BreakEnd, PlannedMs: cmp.Or(start.PlannedMs, UnplannedMs), Data: insertSection(event, inNow, nil)}
}

// Closes reports whether a sealed end is for the break that has that start. A segment may be sealed before the fate of those ahead of it
// is known, so a planned end can be another's. An encoder's own may name another event, as many do. Playlist groups and `verify` both use it.
func Closes(end, start proof.Cue) bool { return end.PlannedMs == 0 || Equal(end, PlannedEnd(start)) }

// Equal reports whether two cues say the same.
func Equal(a, b proof.Cue) bool {
	return a.Kind == b.Kind && a.PlannedMs == b.PlannedMs && bytes.Equal(a.Data, b.Data)
}

func insertSection(event uint32, flags byte, duration []byte) []byte {
	command := slices.Concat(binary.BigEndian.AppendUint32(nil, event), []byte{0x7f, flags}, duration, make([]byte, 4))
	const headerBytes, loopBytes, sumBytes = 11, 2, 4
	header := []byte{spliceTable, 0x30, byte(headerBytes + len(command) + loopBytes + sumBytes), 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, byte(len(command)), spliceInsert}
	section := slices.Concat(header, command, make([]byte, loopBytes))
	return binary.BigEndian.AppendUint32(section, mpegts.SectionSum(section))
}
