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

// PartMedia returns the bytes that a part's receipt covers, and that a viewer plays: a copy of the rendition's two tables,
// and of the rest of output from start on.
func PartMedia(output []byte, start int) []byte {
	return bytes.Join([][]byte{output[:min(start, mpegts.TablesBytes)], output[start:]}, nil)
}

// Check is an Expectation's Check for a rendition up to the part's End.
func (p *Part) Check(profile proof.Profile, output []byte) (Shape, error) {
	e := p.Expect
	if p.Last {
		return e.Check(profile, output)
	}
	pictures, audio := e.pictures(profile), e.Info.Audio
	if len(pictures) > 0 {
		pictures = pictures[:e.timeline(profile).through(int(p.Index))]
	}
	audio.Units = audio.Units[:e.audioThrough(profile, int(p.Index))]
	return e.check(profile, output, pictures, &audio)
}

// Audio returns the part's media in the audio rendition, which has the audio frames that it has in this rendition.
// The source must have audio.
func (p *Part) Audio(profile proof.Profile) []byte {
	e, first, end := p.Expect, 0, len(p.Expect.Info.Audio.Units)
	if p.Index > 0 {
		first = e.audioThrough(profile, int(p.Index)-1)
	}
	if !p.Last {
		end = e.audioThrough(profile, int(p.Index))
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
func (e *Expectation) audioThrough(profile proof.Profile, index int) int {
	frames := e.timeline(profile)
	if len(e.Times) == 0 {
		return frames.through(index)
	}
	return e.audioBefore(frames.units[frames.through(index)-1])
}
