package segmenter

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/ingest/repair"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// maxAudioFrames is 20 s at 96 kHz, and at most 16 MiB.
	maxAudioFrames = 2000
	// maxAudioNoise is twice the largest frame.
	maxAudioNoise = 16 << 10
	// A clock is wrong once maxHurried messages in a row have each taken tooFast times their length by it.
	tooFast, maxHurried = 3, 20
)

type audioFrame struct {
	pts, duration ticks
	format        aac.Format
	data          []byte
	// filler says that it is silence which the segmenter has made.
	filler bool
	repair.Notes
}

type audioTrack struct {
	frames []audioFrame
	begun  bool
	// next is when the next frame is due.
	next ticks
	// The frames from aheadFrom to ahead were listed before their pictures, on this timeline.
	aheadFrom, ahead ticks
	// alone is how much audio has come since the last video frame, and run how much in the latest message.
	alone, run ticks
	// rest is the start of a frame that goes on in the next PES packet.
	rest []byte
	// due is when the next frame starts by the sender's clock, for a PES packet without a timestamp. stamped is the same for the latest message.
	due, stamped ticks
	// unplaced counts the frames in a row that do not say which speaker each channel is for.
	unplaced int
	// hurried counts the messages in a row that are stamped far after the end of the one before.
	hurried int
	// noise counts the bytes since the last frame.
	noise int
}

var errNotADTS = errors.New("the audio is labelled AAC, but is not AAC in ADTS; send that")

var errLayout = errors.New("players cannot tell this AAC's channel layout; send mono, stereo, or 5.1 with back speakers (for ffmpeg, -ac 2 or -ac 6)")

// readADTS returns the frame at the start of data and its size, which is 0 if there is none.
func readADTS(data []byte) (f audioFrame, size int) {
	h := aac.ReadHeader(data)
	if h.Size == 0 {
		return f, 0
	}
	rate := ticks(h.Format.SampleRate())
	return audioFrame{duration: (ticks(h.Blocks)*aac.BlockSamples*second + rate/2) / rate, format: h.Format}, h.Size
}

// framed reports whether data starts with a whole frame that ends with it, or where another starts.
func framed(data []byte) bool {
	_, size := readADTS(data)
	if size == 0 || size >= len(data) {
		return size == len(data)
	}
	_, next := readADTS(data[size:])
	return next > 0
}

func (s *Segmenter) addAudio(pes mpegts.Frame) error {
	a := &s.audio
	data := a.joinAndStamp(pes)
	if err := a.checkClock(); err != nil {
		return err
	}
	a.run = audioLength(data)
	if s.framer.silence >= releaseAfter {
		if err := s.releaseFrames(); err != nil {
			return err
		}
	}
	s.framer.silence += a.run
	return s.addADTSFrames(data, pes.Untimed)
}

// joinAndStamp returns a packet's data, after the start of any frame that it completes. It sets due to the time at which that data begins.
func (a *audioTrack) joinAndStamp(pes mpegts.Frame) []byte {
	data := pes.Data
	if len(a.rest) > 0 {
		data = slices.Concat(a.rest, pes.Data)
	}
	carried := len(a.rest) > 0 && (pes.Untimed || framed(data) || audioLength(pes.Data) == 0)
	if !carried {
		data = data[len(a.rest):]
	}
	if !pes.Untimed {
		// The timestamp belongs to the first frame that starts in this PES packet.
		a.due = a.due.Near(pes.PTS)
		if f, _ := readADTS(data); carried {
			a.due -= f.duration
		}
	}
	return data
}

// checkClock fails once many messages in a row are stamped far later than the audio before them ends.
func (a *audioTrack) checkClock() error {
	step := min(a.due-a.stamped, length)
	a.stamped = a.due
	if step < tooFast*a.run || a.run == 0 {
		a.hurried = 0
		return nil
	}
	a.hurried++
	if a.hurried > maxHurried {
		return fmt.Errorf("the timestamps run %d times faster than the audio that they stamp; check the encoder's time base", (step+a.run/2)/a.run)
	}
	return nil
}

// addADTSFrames passes on each whole frame in data, and keeps the rest. untimed says that the first has no timestamp of its own.
func (s *Segmenter) addADTSFrames(data []byte, untimed bool) error {
	a, searching := &s.audio, false
	for len(data) >= aac.HeaderBytes {
		f, size := readADTS(data)
		// After a loss the PES packet may start inside a frame, where one header may be chance.
		searching = size == 0 || searching && !framed(data)
		if searching {
			data = data[1:]
			if a.noise++; a.noise > maxAudioNoise {
				return errNotADTS
			}
			continue
		}
		if size > len(data) {
			break
		}
		a.noise = 0
		if aac.HasLayout(data[:size]) {
			a.unplaced = 0
		} else if a.unplaced++; a.unplaced > 2 { // Fewer may be damage.
			return errLayout
		}
		// A copy, or one frame would keep the whole PES packet in memory.
		frame := repair.Frame{Codec: mpegts.AAC, Sound: bytes.Clone(data[:size]), Length: f.duration, PTS: a.due.Stamp(), DTS: a.due.Stamp(), Untimed: untimed}
		data, a.due = data[size:], a.due+f.duration
		s.counter.untold.Sounds++
		if err := s.repairer.Add(frame, a.run); err != nil {
			return err
		}
		untimed = true
	}
	a.rest = bytes.Clone(data)
	return nil
}

// audioLength returns how long the frames at the start of data last.
func audioLength(data []byte) (total ticks) {
	for len(data) >= aac.HeaderBytes {
		f, size := readADTS(data)
		if size == 0 {
			break
		}
		total, data = total+f.duration, data[min(size, len(data)):]
	}
	return total
}

// before counts the frames that start before end. Those of another format wait for the next segment.
func (a *audioTrack) before(end ticks) (n int) {
	for n < len(a.frames) && a.frames[n].pts < end && a.frames[n].format == a.frames[0].format {
		n++
	}
	return n
}

// source returns the frames in [from, to), with an offset taken off their times.
func (a *audioTrack) source(from, to int, offset ticks) (source []mpegts.Frame) {
	for _, f := range a.frames[min(from, to):to] {
		source = append(source, mpegts.Frame{PTS: (f.pts - offset).Stamp(), DTS: (f.pts - offset).Stamp(), Data: f.data})
	}
	return source
}
