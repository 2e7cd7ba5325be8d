// Package aac reads AAC frames in ADTS (ISO/IEC 13818-7), and makes silent ones. It decodes nothing.
package aac

import "encoding/binary"

const (
	// HeaderBytes is the size of a header without its checksum.
	HeaderBytes = 7
	// BlockSamples is the length of each of a frame's blocks.
	BlockSamples  = 1024
	checksumBytes = 2
)

var sampleRates = [16]int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// A Format is the profile, sample rate and channels of a header. It is never zero.
type Format uint16

// ObjectType is the profile's number in MPEG-4: 2 for AAC-LC.
func (f Format) ObjectType() int { return int(f>>14) + 1 }

// SampleRate is in Hz.
func (f Format) SampleRate() int { return sampleRates[f>>10&15] }

// Layout is the channel configuration. It is 0 if the frames themselves describe their channels.
func (f Format) Layout() uint8 { return uint8(f >> 6 & 7) }

// A Header describes one frame.
type Header struct {
	Format Format
	// Size counts the header too. It is 0 for what is no header.
	Size, Blocks int
}

// ReadHeader reads that of the frame at the start of data.
func ReadHeader(data []byte) Header {
	if len(data) < HeaderBytes {
		return Header{}
	}
	h := Header{formatOf(data), int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5]>>5), int(data[6]&3) + 1}
	if data[0] != 0xff || data[1]&0xf6 != 0xf0 || h.Format.SampleRate() == 0 || h.Size <= HeaderBytes {
		return Header{}
	}
	return h
}

func formatOf(header []byte) Format { return Format(header[2]&0xfd)<<8 | Format(header[3]&0xc0) | 1 }

func hasChecksums(frame []byte) bool { return frame[1]&1 == 0 }

// body returns what follows a whole frame's header, the positions of its blocks, and the checksum of those.
func body(frame []byte) []byte {
	start := HeaderBytes
	if hasChecksums(frame) {
		start += checksumBytes * ReadHeader(frame).Blocks
	}
	return frame[min(start, len(frame)):]
}

// Blocks returns a whole frame's blocks, one after another, with no header or checksum.
func Blocks(frame []byte) (blocks []byte) {
	data, count := body(frame), ReadHeader(frame).Blocks
	if count == 1 || !hasChecksums(frame) {
		return data
	}
	for i, start := 0, 0; i < count; i++ {
		end := len(data)
		if i < count-1 {
			end = min(end, max(start, int(binary.BigEndian.Uint16(frame[min(HeaderBytes+2*i, len(frame)-2):]))))
		}
		blocks, start = append(blocks, data[start:max(start, end-checksumBytes)]...), end
	}
	return blocks
}

// HasLayout reports whether a whole frame gives its channel layout, as a number or in its first element.
// Encoders give any other layout only once, which a viewer who joins later never sees.
func HasLayout(frame []byte) bool {
	const layoutElement = 5
	data := body(frame)
	return formatOf(frame).Layout() != 0 || len(data) > 0 && data[0]>>5 == layoutElement
}
