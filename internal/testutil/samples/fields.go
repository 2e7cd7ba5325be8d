package samples

import (
	"bytes"
	"math/bits"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file writes H.264 whose fields are pictures of their own, which x264 cannot. Its macroblocks are not compressed.

type bitWriter struct {
	data []byte
	used int
}

func (w *bitWriter) bits(count, value int) {
	for count--; count >= 0; count-- {
		if w.used%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[len(w.data)-1] |= byte(value>>count&1) << (7 - w.used%8)
		w.used++
	}
}

func (w *bitWriter) golombs(values ...int) {
	for _, v := range values {
		w.bits(2*bits.Len(uint(v+1))-1, v+1)
	}
}

func newUnit(header byte) *bitWriter { return &bitWriter{data: []byte{0, 0, 0, 1, header}} }

func (w *bitWriter) end() []byte {
	w.bits(1, 1)
	return w.data
}

// fieldColumns is the width in macroblocks. A field has one row of them.
const fieldColumns = 3

func fieldParameters() []byte {
	sps, pps := newUnit(0x67), newUnit(0x68)
	sps.bits(24, 77<<16|30)    // The Main profile.
	sps.golombs(0, 0, 0, 4, 1) // Frame numbers of 4 bits, order counts of 8, and one reference.
	sps.bits(1, 0)
	sps.golombs(fieldColumns-1, 0)
	sps.bits(5, 0b00100) // Fields, and neither cropping nor usability information.
	pps.golombs(0, 0)
	pps.bits(2, 0)
	pps.golombs(0, 0, 0)
	pps.bits(3, 0)
	pps.golombs(0, 0, 0)
	pps.bits(3, 0)
	return append(sps.end(), pps.end()...)
}

// field returns the top or the bottom one of a frame, which is that far into its GOP.
func field(frame, inGOP, bottom int) []byte {
	const intra, uncompressed = 7, 25
	w, idr := newUnit(0x61), inGOP == 0 && bottom == 0
	if idr {
		w = newUnit(0x65)
	}
	w.golombs(0, intra, 0)
	w.bits(4, inGOP)
	if w.bits(2, 2+bottom); idr {
		w.golombs(frame % 2)
	}
	if w.bits(8, 2*inGOP+bottom); idr {
		w.bits(1, 0)
	}
	w.bits(1, 0) // References are marked as usual.
	w.golombs(0)
	for range fieldColumns {
		w.golombs(uncompressed)
		w.used = 0
		w.data = append(append(w.data, bytes.Repeat([]byte{byte(firstLuma + lumaStep*(frame%lumas))}, 256)...), bytes.Repeat([]byte{128}, 128)...)
	}
	return w.end()
}

// inFields replaces the video by such fields, with one or two in each PES packet.
func inFields(perPacket int) edit {
	const gop, halfFrame = 50, 1500
	return editFrames(func(_ mpegts.Codec, video []mpegts.Frame) (packets []mpegts.Frame) {
		for i := range 2 * len(video) {
			var data []byte
			if i%(2*gop) == 0 {
				data = fieldParameters()
			}
			data = append(data, field(i/2, i/2%gop, i%2)...)
			if at := video[0].PTS.Add(int64(i) * halfFrame); i%perPacket == 0 {
				packets = append(packets, mpegts.Frame{PTS: at, DTS: at})
			}
			packets[len(packets)-1].Data = append(packets[len(packets)-1].Data, data...)
		}
		return packets
	})
}
