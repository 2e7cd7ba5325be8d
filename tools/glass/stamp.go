package main

import (
	"hash/crc32"
	"time"
)

// A stamp is a row of black and white cells across the top of a picture: 24 bits of the time in ms, and 8 that check them.
// web/glass/observe.js reads it.
type stamp uint32

const (
	stampCells  = 32
	stampHeight = height / 8
	stampPeriod = 1 << 24
)

func stampOf(t time.Time) stamp {
	ms := uint32(t.UnixMilli() % stampPeriod)
	return stamp(ms<<8 | crc32.ChecksumIEEE([]byte{byte(ms >> 16), byte(ms >> 8), byte(ms)})&0xff)
}

// age returns how long before a time the stamp was drawn. It reports false for one that was misread.
func (s stamp) age(at time.Time) (_ time.Duration, valid bool) {
	ms := int64(s >> 8)
	return time.Duration((at.UnixMilli()-ms)%stampPeriod) * time.Millisecond, stampOf(time.UnixMilli(ms)) == s
}

// draw puts the stamp on a picture's luma.
func (s stamp) draw(picture []byte) {
	const black, white = 16, 235
	for x := range width {
		picture[x] = black
		if cell := x * stampCells / width; s>>(stampCells-1-cell)&1 == 1 {
			picture[x] = white
		}
	}
	for y := 1; y < stampHeight; y++ {
		copy(picture[y*width:], picture[:width])
	}
}
