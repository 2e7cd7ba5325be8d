package h26x

import "slices"

// This file writes a block of coefficients in H.264's variable-length codes (ITU-T H.264, 9.2).

// A codeTable has the length and the value of each code.
type codeTable struct{ lengths, values []uint8 }

func (w *writer) code(t codeTable, i int) { w.bits(int(t.lengths[i]), int(t.values[i])) }

// coefficientTokens is Table 9-5, for up to 1, 3 and 7 coefficients in the blocks nearby. The index is 4 times the count, plus the trailing ones.
var coefficientTokens = [3]codeTable{{
	[]uint8{1, 0, 0, 0, 6, 2, 0, 0, 8, 6, 3, 0, 9, 8, 7, 5, 10, 9, 8, 6, 11, 10, 9, 7, 13, 11, 10, 8, 13, 13, 11, 9, 13, 13, 13, 10,
		14, 14, 13, 11, 14, 14, 14, 13, 15, 15, 14, 14, 15, 15, 15, 14, 16, 15, 15, 15, 16, 16, 16, 15, 16, 16, 16, 16, 16, 16, 16, 16},
	[]uint8{1, 0, 0, 0, 5, 1, 0, 0, 7, 4, 1, 0, 7, 6, 5, 3, 7, 6, 5, 3, 7, 6, 5, 4, 15, 6, 5, 4, 11, 14, 5, 4, 8, 10, 13, 4,
		15, 14, 9, 4, 11, 10, 13, 12, 15, 14, 9, 12, 11, 10, 13, 8, 15, 1, 9, 12, 11, 14, 13, 8, 7, 10, 9, 12, 4, 6, 5, 8},
}, {
	[]uint8{2, 0, 0, 0, 6, 2, 0, 0, 6, 5, 3, 0, 7, 6, 6, 4, 8, 6, 6, 4, 8, 7, 7, 5, 9, 8, 8, 6, 11, 9, 9, 6, 11, 11, 11, 7,
		12, 11, 11, 9, 12, 12, 12, 11, 12, 12, 12, 11, 13, 13, 13, 12, 13, 13, 13, 13, 13, 14, 13, 13, 14, 14, 14, 13, 14, 14, 14, 14},
	[]uint8{3, 0, 0, 0, 11, 2, 0, 0, 7, 7, 3, 0, 7, 10, 9, 5, 7, 6, 5, 4, 4, 6, 5, 6, 7, 6, 5, 8, 15, 6, 5, 4, 11, 14, 13, 4,
		15, 10, 9, 4, 11, 14, 13, 12, 8, 10, 9, 8, 15, 14, 13, 12, 11, 10, 9, 12, 7, 11, 6, 8, 9, 8, 10, 1, 7, 6, 5, 4},
}, {
	[]uint8{4, 0, 0, 0, 6, 4, 0, 0, 6, 5, 4, 0, 6, 5, 5, 4, 7, 5, 5, 4, 7, 5, 5, 4, 7, 6, 6, 4, 7, 6, 6, 4, 8, 7, 7, 5,
		8, 8, 7, 6, 9, 8, 8, 7, 9, 9, 8, 8, 9, 9, 9, 8, 10, 9, 9, 9, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10},
	[]uint8{15, 0, 0, 0, 15, 14, 0, 0, 11, 15, 13, 0, 8, 12, 14, 12, 15, 10, 11, 11, 11, 8, 9, 10, 9, 14, 13, 9, 8, 10, 9, 8, 15, 14, 13, 13,
		11, 14, 10, 12, 15, 10, 13, 12, 11, 14, 9, 12, 8, 10, 13, 8, 13, 7, 9, 12, 9, 12, 11, 10, 5, 8, 7, 6, 1, 4, 3, 2},
}}

var chromaDCTokens = codeTable{
	[]uint8{2, 0, 0, 0, 6, 1, 0, 0, 6, 6, 3, 0, 6, 7, 7, 6, 6, 8, 8, 7},
	[]uint8{1, 0, 0, 0, 7, 1, 0, 0, 4, 6, 1, 0, 3, 3, 2, 5, 2, 3, 2, 0},
}

// totalZeros is Tables 9-7 and 9-8, from a count of 1.
var totalZeros = [15]codeTable{
	{[]uint8{1, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 8, 9, 9, 9}, []uint8{1, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 1}},
	{[]uint8{3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 6, 6, 6}, []uint8{7, 6, 5, 4, 3, 5, 4, 3, 2, 3, 2, 3, 2, 1, 0}},
	{[]uint8{4, 3, 3, 3, 4, 4, 3, 3, 4, 5, 5, 6, 5, 6}, []uint8{5, 7, 6, 5, 4, 3, 4, 3, 2, 3, 2, 1, 1, 0}},
	{[]uint8{5, 3, 4, 4, 3, 3, 3, 4, 3, 4, 5, 5, 5}, []uint8{3, 7, 5, 4, 6, 5, 4, 3, 3, 2, 2, 1, 0}},
	{[]uint8{4, 4, 4, 3, 3, 3, 3, 3, 4, 5, 4, 5}, []uint8{5, 4, 3, 7, 6, 5, 4, 3, 2, 1, 1, 0}},
	{[]uint8{6, 5, 3, 3, 3, 3, 3, 3, 4, 3, 6}, []uint8{1, 1, 7, 6, 5, 4, 3, 2, 1, 1, 0}},
	{[]uint8{6, 5, 3, 3, 3, 2, 3, 4, 3, 6}, []uint8{1, 1, 5, 4, 3, 3, 2, 1, 1, 0}},
	{[]uint8{6, 4, 5, 3, 2, 2, 3, 3, 6}, []uint8{1, 1, 1, 3, 3, 2, 2, 1, 0}},
	{[]uint8{6, 6, 4, 2, 2, 3, 2, 5}, []uint8{1, 0, 1, 3, 2, 1, 1, 1}},
	{[]uint8{5, 5, 3, 2, 2, 2, 4}, []uint8{1, 0, 1, 3, 2, 1, 1}},
	{[]uint8{4, 4, 3, 3, 1, 3}, []uint8{0, 1, 1, 2, 1, 3}},
	{[]uint8{4, 4, 2, 1, 3}, []uint8{0, 1, 1, 1, 1}},
	{[]uint8{3, 3, 1, 2}, []uint8{0, 1, 1, 1}},
	{[]uint8{2, 2, 1}, []uint8{0, 1, 1}},
	{[]uint8{1, 1}, []uint8{0, 1}},
}

// chromaDCZeros is Table 9-9.
var chromaDCZeros = [3]codeTable{
	{[]uint8{1, 2, 3, 3}, []uint8{1, 1, 1, 0}}, {[]uint8{1, 2, 2}, []uint8{1, 1, 0}}, {[]uint8{1, 1}, []uint8{1, 0}},
}

// runsBefore is Table 9-10, from one zero left.
var runsBefore = [7]codeTable{
	{[]uint8{1, 1}, []uint8{1, 0}},
	{[]uint8{1, 2, 2}, []uint8{1, 1, 0}},
	{[]uint8{2, 2, 2, 2}, []uint8{3, 2, 1, 0}},
	{[]uint8{2, 2, 2, 3, 3}, []uint8{3, 2, 1, 1, 0}},
	{[]uint8{2, 2, 3, 3, 3, 3}, []uint8{3, 2, 3, 2, 1, 0}},
	{[]uint8{2, 3, 3, 3, 3, 3, 3}, []uint8{3, 0, 1, 3, 2, 5, 4}},
	{[]uint8{3, 3, 3, 3, 3, 3, 3, 4, 5, 6, 7, 8, 9, 10, 11}, []uint8{7, 6, 5, 4, 3, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1}},
}

// chromaDC stands in for the count of coefficients nearby.
const chromaDC = -1

// block writes coefficients that are in scanning order, and returns how many are not zero. None may be beyond 2,000 either way.
func (w *writer) block(coefficients []int, nearby int) (count int) {
	var levels, places []int // from the last
	for i, level := range slices.Backward(coefficients) {
		if level != 0 {
			levels, places = append(levels, level), append(places, i)
		}
	}
	count, ones := len(levels), 0
	for ones < min(count, 3) && abs(levels[ones]) == 1 {
		ones++
	}
	w.token(count, ones, nearby)
	if count == 0 {
		return 0
	}
	w.levels(levels, ones)
	zeros := places[0] + 1 - count
	if count < len(coefficients) && nearby == chromaDC {
		w.code(chromaDCZeros[count-1], zeros)
	} else if count < len(coefficients) {
		w.code(totalZeros[count-1], zeros)
	}
	for i := 0; i < count-1 && zeros > 0; i++ {
		run := places[i] - places[i+1] - 1
		w.code(runsBefore[min(zeros, len(runsBefore))-1], run)
		zeros -= run
	}
	return count
}

func (w *writer) token(count, ones, nearby int) {
	switch {
	case nearby == chromaDC:
		w.code(chromaDCTokens, 4*count+ones)
	case nearby < 8:
		w.code(coefficientTokens[min(nearby/2, 2)], 4*count+ones)
	case count == 0:
		w.bits(6, 3)
	default:
		w.bits(6, (count-1)<<2|ones)
	}
}

func (w *writer) levels(levels []int, ones int) {
	suffix := 0
	if len(levels) > 10 && ones < 3 {
		suffix = 1
	}
	for i, level := range levels {
		code := 2*abs(level) - 2
		if level < 0 {
			code++
		}
		if i < ones {
			w.bits(1, code)
			continue
		}
		if i == ones && ones < 3 {
			code -= 2 // It cannot be 1 or -1.
		}
		w.level(code, suffix)
		if suffix = max(suffix, 1); abs(level) > 3<<(suffix-1) && suffix < 6 {
			suffix++
		}
	}
}

// level writes a prefix of zeros and a one, and then a suffix. The longest prefixes have longer suffixes.
func (w *writer) level(code, suffix int) {
	switch escape := 15 << max(suffix, 1); {
	case code >= escape:
		w.bits(16, 1)
		w.bits(12, code-escape)
	case suffix == 0 && code >= 14:
		w.bits(15, 1)
		w.bits(4, code-14)
	default:
		w.bits(code>>suffix+1, 1)
		w.bits(suffix, code)
	}
}

func abs(n int) int { return max(n, -n) }
