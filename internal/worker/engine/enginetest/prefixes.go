package enginetest

import (
	"bytes"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// Prefixes returns the starts of a source that end between two frames, without the whole.
// Each keeps all the frames that it can. The source's frames must not be interleaved.
func Prefixes(source *validate.Expectation) (prefixes []segment.Prefix) {
	var scanner mpegts.Scanner
	frames, total := 0, len(source.Times)
	for at := 3 * mpegts.PacketBytes; at < len(source.Data); at += mpegts.PacketBytes {
		if !startsFrame(source.Data[at:]) {
			continue
		}
		info, err := scanner.Extend(source.Data[:at])
		if err != nil {
			scanner = mpegts.Scanner{} // It has only tables so far.
			continue
		}
		for frames < total && slices.Max(source.Shown[:source.PreRoll+frames+1]) < len(info.Video.Units) {
			frames++
		}
		ms := int(source.Source.DurationMs) * at / len(source.Data)
		if total > 0 {
			ms = int(source.Source.DurationMs) * frames / total
		}
		prefixes = append(prefixes, segment.Prefix{Data: source.Data[:at], Frames: uint32(frames), Ms: uint32(ms)})
	}
	return prefixes
}

func startsFrame(packet []byte) bool {
	payload := packet[4:mpegts.PacketBytes]
	if packet[3]&0x20 != 0 {
		payload = payload[min(1+int(payload[0]), len(payload)):]
	}
	return packet[1]&0x40 != 0 && bytes.HasPrefix(payload, []byte{0, 0, 1})
}
