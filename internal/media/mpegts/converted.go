package mpegts

import (
	"encoding/binary"
	"strings"
)

// This file has the audio that a live stream may have in place of AAC. No segment has any.

// The codecs that are converted. Opus has no stream type of its own.
const (
	MPEGAudio Codec = 0x03
	Opus      Codec = 0x06
	AC3       Codec = 0x81
)

// IsAudio reports whether it is AAC, or is converted to that.
func (c Codec) IsAudio() bool { return c == AAC || c == MPEGAudio || c == Opus || c == AC3 }

// convertedAs returns the codec of a stream of the PMT, or 0 if it cannot be converted.
func convertedAs(found foreignCodec, descriptors []byte) Codec {
	// DVB's extension descriptor gives Opus its channels. More than two take several streams.
	const opusChannels = "\x7f\x02\x80"
	switch {
	case strings.Contains(found.name, "MP3"):
		return MPEGAudio
	case found.name == "AC-3":
		return AC3
	case found.name == "Opus":
		if _, count, _ := strings.Cut(string(descriptors), opusChannels); count == "" || count[0] == 1 || count[0] == 2 {
			return Opus
		}
	}
	return 0
}

// audioCodec returns that of one of the program's audio tracks.
func (r *Reader) audioCodec(pid uint16) Codec {
	if r.converted.Codec != 0 && r.converted.pid == pid {
		return r.converted.Codec
	}
	return AAC
}

// deliverOpus hands on each packet of a PES packet by itself, without its control header.
func (r *Reader) deliverOpus(pes Frame) error {
	const prefix, prefixMask, startTrim, endTrim, extension = 0x7fe0, 0xffe0, 0x10, 0x08, 0x04
	for data := pes.Data; len(data) > 2 && binary.BigEndian.Uint16(data)&prefixMask == prefix; pes.Untimed = true {
		flags, size, at := data[1], 0, 2
		for more := true; more && at < len(data); at++ {
			size, more = size+int(data[at]), data[at] == 0xff
		}
		for _, trim := range []byte{startTrim, endTrim} {
			if flags&trim != 0 {
				at += 2
			}
		}
		if flags&extension != 0 && at < len(data) {
			at += 1 + int(data[at])
		}
		if size == 0 || at+size > len(data) {
			return nil
		}
		pes.Data, data = data[at:at+size], data[at+size:]
		if err := r.OnFrame(Opus, pes); err != nil {
			return err
		}
	}
	return nil
}
