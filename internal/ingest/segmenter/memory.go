package segmenter

import "github.com/tombola-live/tombola/internal/media/mpegts"

// frameOverhead covers a frame's place in a list, and the two packets that it may waste in a segment.
const frameOverhead = 512

// held returns the memory in the frames in hand: the growing segment and its pre-roll.
func (s *Segmenter) held() int {
	pictures, sounds := s.repairer.Held()
	bytes := s.video.bytes + len(s.video.oldIDR) + s.framer.bytes() + s.repairer.HeldBytes() + s.retimer.bytes() + s.interleaver.bytes + s.cues.bytes()
	bytes += (len(s.video.frames) + len(s.audio.frames) + pictures + sounds) * frameOverhead
	for i := range s.audio.frames {
		bytes += len(s.audio.frames[i].data)
	}
	return bytes
}

func (s *Segmenter) charge(bytes int) error {
	if s.Charge == nil {
		return nil
	}
	return s.Charge(bytes)
}

// muxedBytes bounds the MPEG-TS that holds the frames.
func muxedBytes(tracks ...[]mpegts.Frame) (bytes int) {
	for _, frames := range tracks {
		for i := range frames {
			bytes += len(frames[i].Data) + len(frames[i].Data)/32 + frameOverhead
		}
	}
	return bytes + 3*mpegts.PacketBytes
}
