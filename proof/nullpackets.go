package proof

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tombola-live/tombola/proof/canon"
)

// A value can follow MPEG-TS, in the fewest null packets that hold it. Players skip those.
// Their payloads together are bytes of 0xff, the value, and its length in two bytes.
const (
	nullHeader                = "\x47\x1f\xff\x10"
	packetBytes, payloadBytes = 188, 184
	lengthBytes               = 2
)

var mostPadding = bytes.Repeat([]byte{0xff}, payloadBytes)

func packetsFor(valueBytes int) int {
	return (valueBytes + lengthBytes + payloadBytes - 1) / payloadBytes
}

func nullPackets(v canon.Value) []byte {
	buffer := messages.Get().(*[]byte)
	defer messages.Put(buffer)
	*buffer = canon.Append(append((*buffer)[:0], mostPadding...), v)
	length := len(*buffer) - len(mostPadding)
	*buffer = binary.BigEndian.AppendUint16(*buffer, uint16(length))
	count := packetsFor(length)
	packets := make([]byte, 0, count*packetBytes)
	for piece := range slices.Chunk((*buffer)[len(*buffer)-count*payloadBytes:], payloadBytes) {
		packets = append(append(packets, nullHeader...), piece...)
	}
	return packets
}

// cutNullPackets fills v from the end of data, and returns what comes before.
func cutNullPackets(data []byte, v canon.Value) (media []byte, ok bool) {
	if len(data) < packetBytes {
		return nil, false
	}
	length := int(binary.BigEndian.Uint16(data[len(data)-lengthBytes:]))
	start := len(data) - packetsFor(length)*packetBytes
	if start < 0 || !bytes.HasPrefix(data[start:], []byte(nullHeader)) {
		return nil, false
	}
	var payload []byte
	for packet := range slices.Chunk(data[start:], packetBytes) {
		payload = append(payload, packet[len(nullHeader):]...)
	}
	payload = payload[:len(payload)-lengthBytes]
	// Writing the packets again accounts for their headers and their padding.
	return data[:start], canon.Unmarshal(payload[len(payload)-length:], v) == nil && bytes.Equal(nullPackets(v), data[start:])
}
