package segmenter

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/ingest/repair"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file turns messages into frames. Nearly always they are one to one, and a frame then goes on at once.
// But a message may have several frames, one field, or any part of a frame.

const (
	// patience is for how many messages each waits for the next, after one went on with the frame of the one before.
	patience = 1000
	// maxBarren is how many messages in a row may lack a picture.
	maxBarren = 100
	// releaseAfter is how much audio shows that nothing is to follow the frames that wait.
	releaseAfter = 400 * ms
)

// A picture is a frame or a field, with the timestamps of the message in which it began.
type picture struct {
	h26x.Unit
	codec    mpegts.Codec
	pts, dts mpegts.Time
	// untimed says that the timestamps belong to an earlier picture of that message.
	untimed bool
	damaged bool
	// repeat says that the segmenter has made it from another.
	repeat bool
	repair.Notes
	// awaits counts the B-frames that its order count, or an earlier frame's, has left room for and that have yet to come.
	awaits int
	// advanced says that its decoding time has been moved earlier, to make room for B-frames.
	advanced bool
}

func (p *picture) orderStep() int64 { return h26x.Codec(p.codec).OrderStep() }

type framer struct {
	// data is the start of the picture next, which may go on in another message.
	data     []byte
	next     picture
	splitter h26x.Splitter
	patient  int
	// field waits for the other half of its frame.
	field *picture
	// timed is the decoding time of the last frame that had its own, and since counts the frames from that one on.
	timed    mpegts.Time
	since    int64
	interval int64
	// barren counts the messages since the last picture.
	barren int
	// keyLost says that the last keyframe was dropped.
	keyLost bool
	// silence is how much audio has come since the last message.
	silence ticks
}

func (f *framer) bytes() int {
	if f.field != nil {
		return len(f.data) + len(f.field.Data)
	}
	return len(f.data)
}

func (s *Segmenter) addMessage(codec mpegts.Codec, in mpegts.Frame) error {
	f := &s.framer
	if codec != f.next.codec {
		if err := s.releaseFrames(); err != nil {
			return err
		}
	}
	if in.Damaged && s.OnDamage != nil {
		s.OnDamage()
	}
	if f.barren++; f.barren > maxBarren && !f.splitter.Pictured() {
		return fmt.Errorf("the video is labelled %s, but no picture of that codec is in it", codec)
	}
	data, begins := in.Data, len(f.data)
	stamped := picture{codec: codec, pts: in.PTS, dts: in.DTS}
	f.patient, f.silence = max(f.patient-1, 0), 0
	if h26x.Continues(h26x.Codec(codec), data, in.DTS == f.next.dts) {
		if f.patient = patience; begins == 0 {
			data = s.mend(codec, data)
		}
	}
	if begins > 0 {
		data = append(f.data, data...)
	} else {
		f.next = stamped
	}
	// Most of a frame is its last unit, which need not be searched if its length is known.
	unsearched := max(in.LastUnit-h26x.HeadBytes, 0)
	for used := begins == 0; ; {
		end := f.splitter.Next(h26x.Codec(codec), data[:max(len(data)-unsearched, 0)])
		if end < 0 {
			break
		}
		if err := s.addPicture(data[:end]); err != nil {
			return err
		}
		// The timestamps belong to the first picture that begins in the message. Zeros may pad the one before.
		data, begins, f.next.untimed, f.next.damaged = data[end:], begins-end, true, false
		if !used && onlyZeros(data[:max(begins, 0)]) {
			f.next, used = stamped, true
		}
	}
	f.next.damaged = f.next.damaged || in.Damaged
	switch {
	case f.patient == 0:
		f.data, f.splitter = nil, h26x.Splitter{}
		return s.addPicture(data)
	case len(data) > mpegts.MaxFrameBytes:
		return fmt.Errorf("a frame of %s has more than %d MiB", codec, mpegts.MaxFrameBytes>>20)
	case len(f.data) == 0 || begins < len(f.data):
		data = append([]byte(nil), data...)
	}
	f.data = data
	return nil
}

func onlyZeros(data []byte) bool {
	for _, b := range data {
		if b != 0 {
			return false
		}
	}
	return true
}

// mend gives the last frame the start of data, which it turns out to lack, and returns the rest.
// That is in time at the start of a broadcast. If the frame has been sent, a decoder conceals the loss.
func (s *Segmenter) mend(codec mpegts.Codec, data []byte) (rest []byte) {
	end := h26x.EndOfPicture(h26x.Codec(codec), data)
	switch v, m, held := &s.video, &s.interleaver, s.repairer.LastHeldPicture(); {
	case s.framer.field != nil:
		s.framer.field.Data = append(s.framer.field.Data, data[:end]...)
	case held != nil:
		held.Data = append(held.Data, data[:end]...)
	case len(s.retimer.waiting) > 0:
		last := &s.retimer.waiting[len(s.retimer.waiting)-1]
		last.Data = append(last.Data, data[:end]...)
	case len(m.video.queue) > 0:
		last := m.video.queue[len(m.video.queue)-1].picture
		last.Data, m.bytes = append(last.Data, data[:end]...), m.bytes+end
	case v.begun():
		last := &v.frames[len(v.frames)-1]
		last.data, v.bytes = append(last.data, data[:end]...), v.bytes+end
	}
	return data[end:]
}

func (s *Segmenter) addPicture(data []byte) (err error) {
	f := &s.framer
	p := f.next
	if p.Unit, err = s.video.sequence.Complete(h26x.Codec(p.codec), data); p.Data == nil {
		return err
	}
	f.barren = 0
	// Workers agree on HEVC that lacks a frame, but not always on a frame that lacks a part. H.264's decoder conceals either.
	// A second damaged keyframe in a row is kept, or a lossy link might never show a picture.
	dropped := p.damaged && p.codec == mpegts.HEVC && (!p.Key || !f.keyLost)
	if p.Key {
		f.keyLost = dropped
	}
	if p.AfterLoss && s.OnDamage != nil {
		s.OnDamage()
	}
	if dropped || f.keyLost {
		s.video.sequence.Drop()
		s.counter.untold.Pictures++
		s.drop(onePicture, Damaged)
		return nil
	}
	if first := f.field; first != nil {
		paired := first.Pair(&p.Unit)
		f.field = nil
		if err := s.addFrame(*first); err != nil || paired {
			return err
		}
	}
	if p.IsField() {
		f.field = new(p)
		return nil
	}
	return s.addFrame(p)
}

// addFrame spaces frames without timestamps as those before them were.
func (s *Segmenter) addFrame(p picture) error {
	f := &s.framer
	if p.untimed {
		if f.interval == 0 {
			f.interval = int64(s.video.step())
		}
		dts := f.timed.Add(f.since * f.interval)
		p.pts, p.dts = dts.Add(p.pts.Sub(p.dts)), dts
	} else {
		if span := p.dts.Sub(f.timed); f.since > 0 && span > 0 && span <= f.since*int64(second) {
			f.interval = span / f.since
		}
		f.timed, f.since = p.dts, 0
	}
	f.since++
	s.counter.untold.Pictures++
	return s.repairer.Add(repair.Frame{Codec: p.codec, Picture: new(p.Unit), PTS: p.pts, DTS: p.dts, Untimed: p.untimed}, 0)
}

// releaseFrames passes on all that waits for more video.
func (s *Segmenter) releaseFrames() error {
	f := &s.framer
	if data := f.data; len(data) > 0 {
		f.data, f.splitter = nil, h26x.Splitter{}
		if err := s.addPicture(data); err != nil {
			return err
		}
	}
	if first := f.field; first != nil {
		f.field = nil
		if err := s.addFrame(*first); err != nil {
			return err
		}
	}
	if err := s.repairer.ReleaseVideo(s.fileEnds); err != nil {
		return err
	}
	return s.retimer.release(0, s.queueVideo)
}
