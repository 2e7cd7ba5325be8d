package rtmp

import "fmt"

// The ways to lay out a multitrack message.
const (
	oneTrack = iota
	manyTracks
	manyCodecs
)

// enhanced reads the head of an Enhanced RTMP message. The payload is nil if it has nothing for us.
func enhanced(body []byte, multitrack byte) (tag, error) {
	packet, body := body[0]&15, body[1:]
	// Modifiers only refine the timestamp.
	for packet == packetModifier && len(body) >= 3 {
		end := int(body[0]) + 2
		if body[0] == 255 {
			end = number(body[1:3]) + 4
		}
		if len(body) <= end {
			return tag{}, errShortTag
		}
		packet, body = body[end]&15, body[end+1:]
	}
	switch {
	case len(body) < 4:
		return tag{}, errShortTag
	case packet != multitrack:
		return tag{codec: string(body[:4]), packet: packet, payload: body[4:], enhanced: true}, nil
	}
	return lowestTrack(body[0]>>4, body[0]&15, body[1:])
}

// lowestTrack prefers the codecs that we can read.
func lowestTrack(layout, packet byte, body []byte) (lowest tag, err error) {
	if layout > manyCodecs {
		return lowest, fmt.Errorf("a multitrack message has the unknown layout %d", layout)
	}
	for t := (tag{packet: packet, enhanced: true}); len(body) >= 5; body = body[len(t.payload):] {
		if t.codec == "" || layout == manyCodecs {
			t.codec, body = string(body[:4]), body[4:]
		}
		if t.track, t.payload, body = body[0], body[1:], body[1:]; layout != oneTrack {
			if len(body) < 3 || len(body) < 3+number(body[:3]) {
				return tag{}, errShortTag
			}
			t.payload, body = body[3:3+number(body[:3])], body[3:]
		}
		if lowest.payload == nil || t.readable() && (!lowest.readable() || t.track < lowest.track) {
			lowest = t
		}
	}
	return lowest, nil
}
