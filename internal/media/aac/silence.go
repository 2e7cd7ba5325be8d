package aac

// The elements of a block of AAC (ISO/IEC 13818-7, 8.2), and those that each channel configuration has.
const (
	oneChannel, twoChannels, lowFrequency, endOfBlock = 0, 1, 3, 7
)

var channelElements = [8][]uint64{
	1: {oneChannel}, 2: {twoChannels}, 3: {oneChannel, twoChannels}, 4: {oneChannel, twoChannels, oneChannel},
	5: {oneChannel, twoChannels, twoChannels}, 6: {oneChannel, twoChannels, twoChannels, lowFrequency},
	7: {oneChannel, twoChannels, twoChannels, twoChannels, lowFrequency},
}

// SilenceLike returns an ADTS frame of the same format, whose channels have no bands. It is nil for a layout that has no number.
func SilenceLike(frame []byte) []byte {
	elements := channelElements[formatOf(frame).Layout()]
	if elements == nil {
		return nil
	}
	data, at := []byte{0xff, frame[1] | 1, frame[2], frame[3] & 0xf0, 0, 0x1f, 0xfc}, 8*HeaderBytes
	put := func(bits int, value uint64) {
		for bits--; bits >= 0; bits, at = bits-1, at+1 {
			if at%8 == 0 {
				data = append(data, 0)
			}
			data[at/8] |= byte(value>>bits&1) << (7 - at%8)
		}
	}
	// A channel is its gain, and then zeros: a long window, no bands and no tools.
	const channel, channelBits = 100 << 14, 22
	var tags [endOfBlock]uint64
	for _, element := range elements {
		put(7, element<<4|tags[element])
		if tags[element]++; element == twoChannels {
			put(1+channelBits, channel) // They share no window.
		}
		put(channelBits, channel)
	}
	put(3, endOfBlock)
	data[4], data[5] = byte(len(data)>>3), data[5]|byte(len(data)<<5)
	return data
}
