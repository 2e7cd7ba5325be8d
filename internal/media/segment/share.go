package segment

import "github.com/tombola-live/tombola/internal/media/mpegts"

const (
	// shareMemory is about how long a frame goes on counting, in ticks.
	shareMemory = 600 * mpegts.TicksPerMs
	// A frame that is repeatRatio times smaller than the keyframe only repeats the picture.
	repeatRatio = 400
	// An encoder with bits to spare spends them on polishing a still picture, which lowers its share as far as polishedShare.
	// It is given away by frames that repeat, and counted as stillShare.
	polishedShare, stillShare = 15, 50
)

// A ShareMeter measures a header's KeyframeShare. The zero value is ready to use.
type ShareMeter struct {
	keyBytes int64
	// These are sums over the other frames, in which the older ones fade.
	otherBytes, ticks, repeatTicks int64
}

// Add takes the next frame in decoding order, which comes that many ticks after the one before.
func (m *ShareMeter) Add(frame []byte, key bool, ticks int64) {
	if key {
		m.keyBytes = codedBytes(frame)
		return
	}
	ticks = max(ticks, 0)
	left := max(shareMemory-ticks, 0)
	size := codedBytes(frame)
	m.otherBytes = m.otherBytes*left/shareMemory + size
	if m.repeatTicks = m.repeatTicks * left / shareMemory; size*repeatRatio < m.keyBytes {
		m.repeatTicks += ticks
	}
	m.ticks = m.ticks*left/shareMemory + ticks
}

// Percent returns the latest keyframe's share of two seconds like the last few frames, or 0 if that is not known.
func (m *ShareMeter) Percent() uint8 {
	if m.keyBytes == 0 || m.ticks == 0 {
		return 0
	}
	others := m.otherBytes * 2000 * mpegts.TicksPerMs / m.ticks
	share := max(100*m.keyBytes/(m.keyBytes+others), 1)
	if share >= polishedShare && 4*m.repeatTicks >= m.ticks {
		share = max(share, stillShare)
	}
	return uint8(share)
}

// codedBytes leaves out the filler with which an encoder keeps up a constant bitrate. It ends a frame, as a run of 0xff and a stop bit.
func codedBytes(frame []byte) int64 {
	end := len(frame)
	for end > 0 && (frame[end-1] == 0xff || frame[end-1] == 0x80 || frame[end-1] == 0) {
		end--
	}
	return int64(end)
}
