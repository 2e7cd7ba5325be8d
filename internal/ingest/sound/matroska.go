package sound

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// This file writes as much Matroska as ffmpeg needs (RFC 9559). One container carries all three codecs, with timestamps.

const (
	idEBML, idDocType                        = "\x1a\x45\xdf\xa3", "\x42\x82"
	idSegment, unknownSize                   = "\x18\x53\x80\x67", "\xff"
	idInfo, idTimestampScale                 = "\x15\x49\xa9\x66", "\x2a\xd7\xb1"
	idTracks, idTrackEntry                   = "\x16\x54\xae\x6b", "\xae"
	idTrackNumber, idTrackType               = "\xd7", "\x83"
	idCodecID, idCodecPrivate                = "\x86", "\x63\xa2"
	idAudio, idSamplingFrequency, idChannels = "\xe1", "\xb5", "\x9f"
	idCluster, idTimestamp, idSimpleBlock    = "\x1f\x43\xb6\x75", "\xe7", "\xa3"

	audioTrackType = 2
	opusCodec      = "A_OPUS"
	// blockHead is track 1, no offset from the cluster's time, and the flag of a keyframe.
	blockHead = "\x81\x00\x00\x80"
	// opusHead is stereo at 48 kHz, with nothing to skip.
	opusHead = "OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00"
)

func element(id string, content ...[]byte) []byte {
	const fourBytes = 1 << 28
	body := slices.Concat(content...)
	return append(binary.BigEndian.AppendUint32([]byte(id), fourBytes|uint32(len(body))), body...)
}

func number(id string, value uint64) []byte {
	return element(id, binary.BigEndian.AppendUint64(nil, value))
}

func matroskaHead(f format) []byte {
	var private []byte
	if f.codec == opusCodec {
		private = element(idCodecPrivate, []byte(opusHead))
	}
	return slices.Concat(
		element(idEBML, element(idDocType, []byte("matroska"))),
		[]byte(idSegment+unknownSize),
		element(idInfo, number(idTimestampScale, uint64(time.Microsecond))),
		element(idTracks, element(idTrackEntry,
			number(idTrackNumber, 1), number(idTrackType, audioTrackType), element(idCodecID, []byte(f.codec)), private,
			element(idAudio, number(idSamplingFrequency, math.Float64bits(float64(f.rate))), number(idChannels, uint64(f.channels))),
		)),
	)
}

func matroskaFrame(at time.Duration, data []byte) []byte {
	return element(idCluster, number(idTimestamp, uint64(at.Microseconds())), element(idSimpleBlock, []byte(blockHead), data))
}
