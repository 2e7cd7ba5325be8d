// Package filler makes a load test's video, which has the headers of H.264 and cannot be decoded. Only the builtin engine takes it.
package filler

import (
	"encoding/binary"
	"math/bits"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// Descriptor marks filler: it is a registration descriptor, on the program.
const Descriptor = "\x05\x04FILL"

// The picture of a Source.
const (
	Width  = 1920
	Height = 1080
)

// longestFrameMs gives two seconds 16 frames, if the source has a packet for each.
const longestFrameMs = 125

// Source makes a load test's source: 1080p H.264 by its headers, with noise for slices. Its size is
// the nearest whole number of packets, and at least 3. Its timestamps follow from its position.
func Source(seed, position uint64, bytes int, durationMs uint32) (data []byte, frames uint32) {
	count := Frames(bytes, durationMs)
	ticks := int64(durationMs) * mpegts.TicksPerMs
	start := mpegts.Time(0).Add(int64(position) * ticks)
	times := make([]mpegts.Time, count)
	for i := range times {
		times[i] = start.Add(ticks * int64(i) / int64(count))
	}
	noise := noise(seed)
	return Fill(noise.next()+position*0xd1342543de82ef95, Width, Height, times, bytes), uint32(count)
}

// Frames returns how many frames a Source has. Each takes a packet in every rendition,
// so a small source has only as many as it needs to be sent in chunks.
func Frames(bytes int, durationMs uint32) int {
	least := min((int(durationMs)+longestFrameMs-1)/longestFrameMs, bytes/mpegts.PacketBytes-2)
	return max(1, least, min(bytes/(32*mpegts.PacketBytes), int(durationMs)*30/1000, mpegts.MaxUnits))
}

// FrameEnd returns where the frame of filler ends that begins at an offset. The tables belong to the first frame.
func FrameEnd(data []byte, offset int) int {
	const unitStart = 0x40
	end := max(offset, 2*mpegts.PacketBytes) + mpegts.PacketBytes
	for end < len(data) && data[end+1]&unitStart == 0 {
		end += mpegts.PacketBytes
	}
	return end
}

// Fill makes filler of about that many bytes, with a frame at each time. Width and height must be even.
func Fill(seed uint64, width, height int, times []mpegts.Time, bytes int) []byte {
	packets := max((bytes+mpegts.PacketBytes/2)/mpegts.PacketBytes-2, len(times))
	w := mpegts.NewWriter(mpegts.H264, 0, Descriptor, (2+packets)*mpegts.PacketBytes)
	track := NewTrack(seed, width, height)
	for i, t := range times {
		track.Add(w, t, packets*(i+1)/len(times)-packets*i/len(times))
	}
	return w.Bytes()
}

// appendSequence adds a constrained baseline sequence parameter set.
func appendSequence(out []byte, width, height int) []byte {
	out = append(out, 0x67, 66, 0xc0, 40)
	used := 8
	bit := func(b int) {
		if used == 8 {
			out, used = append(out, 0), 0
		}
		used++
		out[len(out)-1] |= byte(b&1) << (8 - used)
	}
	golomb := func(values ...int) {
		for _, v := range values {
			for i := 2*bits.Len(uint(v+1)) - 2; i >= 0; i-- {
				bit((v + 1) >> i)
			}
		}
	}
	golomb(0, 0, 2, 1) // Its id, the width of frame numbers, the kind of picture order, one reference.
	bit(0)             // No gaps in frame numbers.
	golomb((width+15)/16-1, (height+15)/16-1)
	bit(1) // No fields.
	bit(1) // Direct inference.
	bit(1) // Cropped, as follows.
	golomb(0, -width&15/2, 0, -height&15/2)
	bit(0) // No usability information.
	bit(1) // The end.
	return out
}

// noise is a Weyl sequence, mixed by one wide multiplication.
type noise uint64

func (n *noise) next() uint64 {
	*n += 0x9e3779b97f4a7c15
	hi, lo := bits.Mul64(uint64(*n), uint64(*n)^0xd6e8feb86659fd93)
	return hi ^ lo
}

// fill writes at least 8 bytes. None is zero, so that none starts a NAL unit.
func (n *noise) fill(b []byte) {
	const nonzero = 0x8080808080808080
	local, last := *n, b[len(b)-8:]
	for ; len(b) > 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, local.next()|nonzero)
	}
	binary.LittleEndian.PutUint64(last, local.next()|nonzero)
	*n = local
}
