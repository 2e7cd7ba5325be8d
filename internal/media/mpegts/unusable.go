package mpegts

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// This file names what cannot be read. A track is passed over if the program has another of its kind that can be used.
// Otherwise it is refused, or the broadcast would go out silent or blind, without a word.

// A foreignCodec is audio or video that Tombola does not take.
type foreignCodec struct {
	name  string
	video bool
}

var foreignTypes = map[Codec]foreignCodec{
	0x01: {"MPEG-1 video", true}, 0x02: {"MPEG-2 video", true}, 0x10: {"MPEG-4 part 2 video", true}, 0x21: {"JPEG 2000", true},
	0x33: {"VVC", true}, 0xd1: {"Dirac", true}, 0xea: {"VC-1", true},
	0x03: {name: "MPEG-1 audio (MP2 or MP3)"}, 0x04: {name: "MPEG-2 audio (MP2 or MP3)"}, 0x11: {name: "AAC in LATM"}, 0x1c: {name: "AAC without ADTS"},
	0x2d: {name: "MPEG-H audio"}, 0x81: {name: "AC-3"}, 0x82: {name: "DTS"}, 0x83: {name: "TrueHD"}, 0x87: {name: "E-AC-3"},
}

// foreignDescriptors tell codecs that share the stream type of plain data. Each is a tag and the start of its body: a registration, or one of DVB's.
var foreignDescriptors = map[string]foreignCodec{
	"\x05AV01": {"AV1", true}, "\x05Opus": {name: "Opus"}, "\x05AC-3": {name: "AC-3"}, "\x05EAC3": {name: "E-AC-3"}, "\x05BSSD": {name: "PCM"}, "\x05DTS": {name: "DTS"},
	"\x6a": {name: "AC-3"}, "\x7a": {name: "E-AC-3"}, "\x7b": {name: "DTS"}, "\x7f\x15": {name: "AC-4"},
}

// foreign names a stream of the PMT, unless it is data.
func foreign(codec Codec, descriptors []byte) (foreignCodec, bool) {
	if found, ok := foreignTypes[codec]; ok {
		return found, true
	}
	for ; len(descriptors) >= 2; descriptors = descriptors[min(len(descriptors), 2+int(descriptors[1])):] {
		body := descriptors[2:min(len(descriptors), 2+int(descriptors[1]))]
		for length := range min(len(body), 4) + 1 {
			if found, ok := foreignDescriptors[string(descriptors[:1])+string(body[:length])]; ok {
				return found, true
			}
		}
	}
	return foreignCodec{}, false
}

func (c foreignCodec) refusal() error {
	return fmt.Errorf("%s is not supported; send H.264 or HEVC, and AAC", c.name)
}

// The stream ids of PES packets.
const audioIDs, videoIDs, privateID = 0xc0, 0xe0, 0xbd

// unnamed refuses a PES packet of a stream that the PMT lists as data, if it shows audio or video of which the program has no other.
func (r *Reader) unnamed(pes []byte) error {
	if len(pes) < 9 || !bytes.HasPrefix(pes, []byte{0, 0, 1}) {
		return nil
	}
	switch id := pes[3]; {
	case id&0xf0 == videoIDs && r.video.codec == 0:
		return errors.New("the video is of a codec that MPEG-TS has no name for, such as VP9; send H.264 or HEVC")
	case r.audio.codec != 0:
	case id&0xe0 == audioIDs:
		return errors.New("the audio is of a codec that the program map does not name; send AAC")
	case id == privateID && bytes.HasPrefix(pes[min(len(pes), pesHeaderBytes(pes)):], []byte{0x0b, 0x77}):
		return foreignTypes[0x81].refusal()
	}
	return nil
}

// maxOmitted is how many frames of video that the PMT omits may come before any of that which it lists. A sixth as many make a file.
const maxOmitted = 150

var errVideoOmitted = errors.New("the program map omits the stream's video, or lists it under another id; check its multiplexer")

// unlisted takes AAC that the only program's PMT omits or lists under another id, and refuses other audio or video of which the program has none.
func (r *Reader) unlisted(p packet) error {
	pes := p.payload()
	if len(pes) < 9 || !bytes.HasPrefix(pes, []byte{0, 0, 1}) {
		return nil
	}
	switch id, data := pes[3], pes[min(len(pes), pesHeaderBytes(pes)):]; {
	case id&0xf0 == videoIDs && !r.video.begun:
		if r.omitted++; r.video.codec == 0 || r.omitted > maxOmitted {
			return errVideoOmitted
		}
		return nil
	case id&0xe0 != audioIDs || r.spare.heard != 0 || len(data) < 2 || data[0] != 0xff:
		return nil
	case data[1]&0xf6 != 0xf0 && r.audio.codec != 0:
		return nil
	case data[1]&0xf6 != 0xf0:
		return errors.New("the program map omits the stream's audio, which is not AAC; send AAC")
	}
	if r.spare.tracks = append(slices.Clip(r.spare.tracks), p.pid()); r.audio.codec == 0 || p.pid() == r.Prefer.audio() {
		return r.takeAudio(p.pid(), p)
	}
	return r.keepSpare(p)
}

// RecognizeBytes is how much of a stream Recognize needs, unless it has ended.
const RecognizeBytes = 7 * PacketBytes

// otherContainers are known by what lies at an offset.
var otherContainers = []struct {
	offset      int
	magic, name string
}{
	{0, "FLV\x01", "FLV"}, {4, "ftyp", "MP4"}, {4, "styp", "MP4"}, {0, "\x1a\x45\xdf\xa3", "Matroska or WebM"}, {0, "OggS", "Ogg"}, {0, "nut/", "NUT"},
	{0, "\x00\x00\x01\xba", "an MPEG program stream"}, {0, "\x00\x00\x00\x01", "bare H.264 or HEVC"}, {0, "\xff\xf1", "bare AAC"},
}

// Recognize refuses the start of a stream that is not MPEG-TS, and says what it is instead if it can.
func Recognize(head []byte) error {
	const advice = "send MPEG-TS (for ffmpeg, -f mpegts)"
	repeats := func(stride int) bool {
		for at := 0; at+3*stride < len(head); at++ {
			if head[at] == syncByte && head[at+stride] == syncByte && head[at+2*stride] == syncByte && head[at+3*stride] == syncByte {
				return true
			}
		}
		return false
	}
	if repeats(PacketBytes) || len(head) <= 3*PacketBytes && len(head) > 0 && head[0] == syncByte {
		return nil
	}
	for _, c := range otherContainers {
		if bytes.HasPrefix(head[min(c.offset, len(head)):], []byte(c.magic)) {
			return fmt.Errorf("the stream is %s, not MPEG-TS; %s", c.name, advice)
		}
	}
	for _, stride := range []int{192, 204} {
		if repeats(stride) {
			return fmt.Errorf("the stream is not MPEG-TS with packets of 188 bytes, but of %d", stride)
		}
	}
	return errors.New("the stream is not MPEG-TS; " + advice)
}
