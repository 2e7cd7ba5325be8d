package validate

import (
	"bytes"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A Part is one part of a segment, with its input read. It is safe for concurrent use.
type Part struct {
	proof.Part
	// Expect has the bytes that the part's mark or source covers.
	Expect *Expectation
}

// End returns where the part ends in a rendition, given whole frames from that one's start. If they do not show that,
// it returns their length and false. They never do for the last part, which ends only with the rendition.
func (p *Part) End(profile proof.Profile, output []byte) (end int, ok bool) {
	if p.Last {
		return len(output), false
	}
	return p.Expect.endOfPart(profile, int(p.Index), output)
}

func (e *Expectation) endOfPart(profile proof.Profile, index int, output []byte) (end int, ok bool) {
	return mpegts.EndOfFrames(output, len(e.Times) > 0, e.timeline(profile).through(index))
}

// Media cuts the part out of a rendition that reaches to its End.
func (p *Part) Media(profile proof.Profile, output []byte) []byte {
	start := 0
	if p.Index > 0 {
		start, _ = p.Expect.endOfPart(profile, int(p.Index)-1, output)
	}
	end, _ := p.End(profile, output)
	return PartMedia(output[:end], start)
}

// EarlyParts returns the media of a whole rendition's parts, but for the last.
func (e *Expectation) EarlyParts(profile proof.Profile, output []byte) (parts [][]byte) {
	start := 0
	for index := range e.CountParts([]proof.Profile{profile}) - 1 {
		end, _ := e.endOfPart(profile, index, output)
		parts, start = append(parts, PartMedia(output[:end], start)), end
	}
	return parts
}

// PartMedia returns the bytes that a part's receipt covers, and that a viewer plays: a copy of the rendition's two tables,
// and of the rest of output from start on.
func PartMedia(output []byte, start int) []byte {
	return bytes.Join([][]byte{output[:min(start, mpegts.TablesBytes)], output[start:]}, nil)
}

// Check is an Expectation's Check for a rendition up to the part's End.
func (p *Part) Check(profile proof.Profile, output []byte) (Shape, error) {
	return p.check(new(mpegts.Scanner), profile, output)
}

func (p *Part) check(scanner *mpegts.Scanner, profile proof.Profile, output []byte) (Shape, error) {
	e := p.Expect
	if p.Last {
		return e.check(scanner, profile, output, e.pictures(profile), &e.Info.Audio)
	}
	var pictures []mpegts.AccessUnit
	frames, audio := e.timeline(profile), e.Info.Audio
	if len(e.Times) > 0 {
		pictures = frames.units[:frames.through(int(p.Index))]
	}
	audio.Units = audio.Units[:e.audioThrough(frames, int(p.Index))]
	return e.check(scanner, profile, output, pictures, &audio)
}

// Audio returns the part's media in the audio rendition, which has the audio frames that it has in this rendition.
// The source must have audio.
func (p *Part) Audio(profile proof.Profile) []byte {
	e, first, end := p.Expect, 0, len(p.Expect.Info.Audio.Units)
	frames := e.timeline(profile)
	if p.Index > 0 {
		first = e.audioThrough(frames, int(p.Index)-1)
	}
	if !p.Last {
		end = e.audioThrough(frames, int(p.Index))
	}
	// The frames before it are written too, since packets are numbered.
	w, start := mpegts.NewWriter(0, mpegts.AAC, "", 0), 0
	for i := range end {
		if w.Audio(e.Info.Audio.Frame(i)); i < first {
			start = len(w.Bytes())
		}
	}
	return PartMedia(w.Bytes(), start)
}

// audioThrough counts the audio frames of a part that is not the last, with those of the parts before it.
func (e *Expectation) audioThrough(frames timeline, index int) int {
	if len(e.Times) == 0 {
		return frames.through(index)
	}
	return e.audioBefore(frames.units[frames.through(index)-1])
}

// A PartCutter is End, Media and Check for each of one rendition's parts in turn. It finds and scans only the bytes that are new.
// The zero value is ready.
type PartCutter struct {
	scanner mpegts.Scanner
	// The last part ended after so many frames, at this offset.
	frames, end int
}

// Cut returns the next part's Media, given the rendition so far.
func (c *PartCutter) Cut(p *Part, profile proof.Profile, output []byte) []byte {
	frames, video, before := p.Expect.timeline(profile), len(p.Expect.Times) > 0, 0
	if p.Index > 0 {
		before = frames.through(int(p.Index) - 1)
	}
	if before != c.frames { // The source's later bytes have moved the last part's end.
		*c = PartCutter{}
		c.end, _ = mpegts.EndOfFrames(output, video, before)
	}
	start := c.end
	if c.frames = frames.through(int(p.Index)); p.Last {
		c.end = len(output)
	} else if c.frames > before {
		length, _ := mpegts.EndOfFrames(output[start:], video, c.frames-before)
		c.end += length
	}
	return PartMedia(output[:c.end], start)
}

// Check is the part's, for what Cut was last given.
func (c *PartCutter) Check(p *Part, profile proof.Profile, output []byte) (Shape, error) {
	shape, err := p.check(&c.scanner, profile, output[:c.end])
	if err != nil {
		*c = PartCutter{}
	}
	return shape, err
}
