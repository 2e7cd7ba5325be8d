package h26x

import (
	"image"
	"math/bits"
)

// This file encodes one still picture as H.264. It has only the simplest tools: each macroblock is predicted whole from the mean of its edges.

// The quantizers that EncodeKeyframe takes. A lower one gives a better and larger picture.
const (
	LeastQuantizer = 18
	MostQuantizer  = 51
)

// EncodeKeyframe returns an IDR picture in Constrained Baseline at level 3.1, with its parameter sets.
// The image must be in 4:2:0 and BT.709's limited range, with even sides, and no larger than 1280 by 720 either way round.
func EncodeKeyframe(img *image.YCbCr, quantizer int) []byte {
	width, height := img.Rect.Dx(), img.Rect.Dy()
	columns, rows := (width+15)/16, (height+15)/16
	const allIntra = 7
	picture := writer{payload: []byte{0x65}}
	picture.golombs(0, allIntra, plainPPS)
	picture.bits(4, 0) // Its frame number.
	picture.golombs(0) // Its id as an IDR picture.
	picture.bits(2, 0) // The references are marked as usual.
	picture.signed(quantizer - 26)
	picture.golombs(0, 0, 0) // It is deblocked as usual.

	chroma := chromaQuantizer(quantizer)
	planes := [3]*plane{
		newPlane(img.Y, img.YStride, width, height, 16, quantizer),
		newPlane(img.Cb, img.CStride, width/2, height/2, 8, chroma), newPlane(img.Cr, img.CStride, width/2, height/2, 8, chroma),
	}
	for y := range rows {
		for x := range columns {
			picture.macroblock(planes, x, y)
		}
	}
	return picture.appendTo(appendPlainPPS(stillSPS(width, height, columns, rows), &sps{}))
}

func stillSPS(width, height, columns, rows int) []byte {
	set := writer{payload: []byte{0x67, 66, 0xc0, 31}}
	set.golombs(0, 0, 2, 1) // Its id, 4 bits for frame numbers, pictures shown in order, and one reference.
	set.bits(1, 0)          // No gaps in frame numbers.
	set.golombs(columns-1, rows-1)
	set.bits(3, 0b111) // No fields, direct inference, and cropping.
	set.golombs(0, (16*columns-width)/2, 0, (16*rows-height)/2)
	set.bits(10, 0b11_0000_0001)  // Usability information: square pixels,
	set.bits(7, 0b0_1_101_0_1)    // no overscan, limited range,
	set.bits(24, 0x01_01_01)      // BT.709,
	set.bits(7, 0b00000_1_1)      // no timing, and these bounds:
	set.golombs(0, 0, 9, 9, 0, 1) // no reordering, and one picture kept.
	return set.appendTo(nil)
}

func (w *writer) signed(value int) { w.golombs(2*abs(value) - min(max(value, 0), 1)) }

// chromaQuantizer is Table 8-15.
func chromaQuantizer(luma int) int {
	if luma < 30 {
		return luma
	}
	return [...]int{29, 30, 31, 32, 32, 33, 34, 34, 35, 35, 36, 36, 37, 37, 37, 38, 38, 38, 39, 39, 39, 39}[luma-30]
}

func (w *writer) macroblock(planes [3]*plane, x, y int) {
	luma, cb, cr := planes[0].encode(x, y), planes[1].encode(x, y), planes[2].encode(x, y)
	const meanOfEdges = 3
	kind, chromaAC := meanOfEdges, cb.hasAC || cr.hasAC
	chromaAny := chromaAC || cb.hasDC || cr.hasDC
	if chromaAC {
		kind += 8
	} else if chromaAny {
		kind += 4
	}
	if luma.hasAC {
		kind += 12
	}
	w.golombs(kind, 0, 0) // Chroma is predicted from its edges too, and the quantizer stays.
	w.block(scan(&luma.dc), planes[0].nearby(4*x, 4*y))
	if luma.hasAC {
		w.acBlocks(planes[0], luma, x, y)
	}
	if chromaAny {
		w.block(cb.dc[:4], chromaDC)
		w.block(cr.dc[:4], chromaDC)
	}
	if chromaAC {
		w.acBlocks(planes[1], cb, x, y)
		w.acBlocks(planes[2], cr, x, y)
	}
}

func (w *writer) acBlocks(p *plane, r *residual, x, y int) {
	n := p.side / 4
	for i := range n * n {
		column, row := i&1|i>>1&2, i>>1&1|i>>2&2 // Blocks go in fours.
		bx, by := n*x+column, n*y+row
		p.counts[by*p.stride/4+bx] = w.block(scan(&r.ac[n*row+column])[1:], p.nearby(bx, by))
	}
}

// A block is 4 by 4 samples or coefficients, row by row.
type block [16]int

func scan(b *block) []int {
	zigzag := []int{0, 1, 4, 8, 5, 2, 3, 6, 9, 12, 13, 10, 7, 11, 14, 15}
	for i, at := range zigzag {
		zigzag[i] = b[at]
	}
	return zigzag
}

// A plane is the luma or one chroma, in whole macroblocks. Encoding one replaces its samples with what a decoder gets.
type plane struct {
	samples                 []int
	stride, side, quantizer int
	// counts has each block's coefficients that were written.
	counts []int
}

// newPlane repeats the last column and row to fill macroblocks of that side.
func newPlane(from []byte, fromStride, width, height, side, quantizer int) *plane {
	stride, rows := (width+side-1)/side*side, (height+side-1)/side*side
	p := &plane{make([]int, stride*rows), stride, side, quantizer, make([]int, stride*rows/16)}
	for i := range p.samples {
		p.samples[i] = int(from[min(i/stride, height-1)*fromStride+min(i%stride, width-1)])
	}
	return p
}

// nearby is the mean count of the blocks to the left and above.
func (p *plane) nearby(bx, by int) int {
	at := by*p.stride/4 + bx
	switch {
	case bx > 0 && by > 0:
		return (p.counts[at-1] + p.counts[at-p.stride/4] + 1) / 2
	case bx > 0:
		return p.counts[at-1]
	case by > 0:
		return p.counts[at-p.stride/4]
	}
	return 0
}

// predict returns the value that a block of a macroblock starts from (8.3.3.3 and 8.3.4.1 to 8.3.4.3).
func (p *plane) predict(x, y, column, row int) int {
	top, left, length := y > 0, x > 0, 4
	switch {
	case p.side == 16:
		column, row, length = 0, 0, 16
	case column > row:
		left = left && !top
	case row > column:
		top = top && !left
	}
	corner, sum, count := p.side*(y*p.stride+x), 0, 0
	for i := range length {
		if top {
			sum, count = sum+p.samples[corner-p.stride+4*column+i], count+1
		}
		if left {
			sum, count = sum+p.samples[corner-1+(4*row+i)*p.stride], count+1
		}
	}
	if count == 0 {
		return 128
	}
	return (sum + count/2) / count
}

// A residual has a macroblock's quantized coefficients in one plane. dc has the transform of its blocks' first ones.
type residual struct {
	dc           block
	ac           [16]block
	hasDC, hasAC bool
}

// encode takes a macroblock.
func (p *plane) encode(x, y int) *residual {
	r, n := new(residual), p.side/4
	var predicted block
	sample := func(b, i int) *int { return &p.samples[(p.side*y+b/n*4+i/4)*p.stride+p.side*x+b%n*4+i%4] }
	for b := range n * n {
		ac := &r.ac[b]
		predicted[b] = p.predict(x, y, b%n, b/n)
		for i := range ac {
			ac[i] = *sample(b, i) - predicted[b]
		}
		ac.transform(forward)
		r.dc[b], ac[0] = ac[0], 0
		for i := range ac {
			ac[i] = p.quantize(ac[i], i, 0)
		}
		r.hasAC = r.hasAC || *ac != block{}
	}
	p.transformDC(&r.dc)
	for b := range n * n {
		r.dc[b] = p.quantize(r.dc[b], 0, bits.Len(uint(n))-1)
	}
	r.hasDC = r.dc != block{}

	dc := r.dc
	p.transformDC(&dc)
	for b := range n * n {
		decoded := p.decode(r.ac[b], dc[b])
		for i, value := range decoded {
			*sample(b, i) = min(max(predicted[b]+(value+32)>>6, 0), 255)
		}
	}
	return r
}

// The factors by which a coefficient is quantized and scaled back, for each quantizer modulo 6, and for its column and row being even, mixed or odd.
var (
	quantizeBy = [6][3]int{{13107, 8066, 5243}, {11916, 7490, 4660}, {10082, 6554, 4194}, {9362, 5825, 3647}, {8192, 5243, 3355}, {7282, 4559, 2893}}
	scaleBy    = [6][3]int{{10, 13, 16}, {11, 14, 18}, {13, 16, 20}, {14, 18, 23}, {16, 20, 25}, {18, 23, 29}}
)

func parity(i int) int { return i&1 + i>>2&1 }

func (p *plane) quantize(coefficient, i, moreShift int) int {
	shift := 15 + p.quantizer/6 + moreShift
	level := (abs(coefficient)*quantizeBy[p.quantizer%6][parity(i)] + 1<<shift/3) >> shift
	if coefficient < 0 {
		return -level
	}
	return level
}

// decode returns 64 times what a decoder adds to a block's prediction (8.5.10 to 8.5.12).
func (p *plane) decode(b block, dc int) block {
	b[0] = dc
	for i := range b {
		b[i] = b[i] * scaleBy[p.quantizer%6][parity(i)] << (p.quantizer / 6)
	}
	if p.side == 16 {
		b[0] = (b[0] + 2) >> 2
	} else {
		b[0] >>= 1
	}
	b.transform(inverse)
	return b
}

// transformDC is its own inverse, but for a factor.
func (p *plane) transformDC(dc *block) {
	if p.side == 16 {
		dc.transform(hadamard)
		return
	}
	a, b, c, d := dc[0], dc[1], dc[2], dc[3]
	*dc = block{a + b + c + d, a - b + c - d, a + b - c - d, a - b - c + d}
}

// transform takes each row, and then each column.
func (b *block) transform(f func(a, b, c, d int) [4]int) {
	for i := 0; i < 16; i += 4 {
		row := f(b[i], b[i+1], b[i+2], b[i+3])
		copy(b[i:], row[:])
	}
	for i := range 4 {
		column := f(b[i], b[i+4], b[i+8], b[i+12])
		b[i], b[i+4], b[i+8], b[i+12] = column[0], column[1], column[2], column[3]
	}
}

func forward(a, b, c, d int) [4]int {
	return [4]int{a + b + c + d, 2*(a-d) + b - c, a - b - c + d, a - d - 2*(b-c)}
}

func inverse(a, b, c, d int) [4]int {
	even, evenDifference, odd, oddDifference := a+c, a-c, b+d>>1, b>>1-d
	return [4]int{even + odd, evenDifference + oddDifference, evenDifference - oddDifference, even - odd}
}

func hadamard(a, b, c, d int) [4]int {
	return [4]int{a + b + c + d, a + b - c - d, a - b - c + d, a - b + c - d}
}
