package h26x

import "bytes"

// CaptionChannels returns a bit for each CEA-608 channel that an access unit, or the start of one, shows to be in use, from CC1.
// An encoder with captions sends padding between them, so any caption data counts for CC1.
func CaptionChannels(codec Codec, frame []byte) (channels uint8) {
	const headerBytes, valid = 2, 4
	for unit := range nals(frame) {
		for kind, payload := range unit.messages(codec) {
			data, ok := bytes.CutPrefix(payload, []byte(captionPrefix))
			if kind != seiRegistered || !ok || len(data) < headerBytes {
				continue
			}
			channels |= 1
			for pairs := data[headerBytes:]; len(pairs) >= 3; pairs = pairs[3:] {
				// A control code is from 0x10 to 0x1f, without its parity bit. Its bit 3 chooses one of the field's two channels.
				if field, code := pairs[0]&3, pairs[1]&0x7f; pairs[0]&valid != 0 && field < 2 && code>>4 == 1 {
					channels |= 1 << (2*field + code>>3&1)
				}
			}
		}
	}
	return channels
}
