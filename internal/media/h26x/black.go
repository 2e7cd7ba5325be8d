package h26x

// BlackKeyframe returns a black IDR picture of 512 by 288 in H.264's Constrained Baseline, with its parameter sets.
func BlackKeyframe() []byte {
	const (
		columns, rows        = 32, 18
		allIntra, flat, raw  = 7, 3, 25
		blackLuma, noColor   = 16, 128
		lumaBytes, cbCrBytes = 256, 128
	)
	set := writer{payload: []byte{0x67, 66, 0xc0, 30}}
	set.golombs(0, 0, 2, 1) // Its id, 4 bits for frame numbers, pictures shown in order, and one reference.
	set.bits(1, 0)          // No gaps in frame numbers.
	set.golombs(columns-1, rows-1)
	set.bits(4, 0b1100) // No fields, direct inference, no cropping, and no usability information.
	frame := appendPlainPPS(set.appendTo(nil), &sps{})

	picture := writer{payload: []byte{0x65}}
	picture.golombs(0, allIntra, plainPPS)
	picture.bits(4, 0) // Its frame number.
	picture.golombs(0) // Its id as an IDR picture.
	picture.bits(2, 0) // The references are marked as usual.
	picture.golombs(0, noDeblocking)
	// The first macroblock has its samples as they are, from the next whole byte. The others are predicted from it.
	picture.golombs(raw)
	picture.free = 0
	for range lumaBytes {
		picture.bits(8, blackLuma)
	}
	for range cbCrBytes {
		picture.bits(8, noColor)
	}
	for i := 1; i < columns*rows; i++ {
		picture.golombs(flat, 0, 0)
		// It has no coefficients. The code for that is longer beside the first.
		if i == 1 || i == columns {
			picture.bits(6, 0b11)
		} else {
			picture.bits(1, 1)
		}
	}
	return picture.appendTo(frame)
}
