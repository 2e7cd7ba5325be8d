package engine

import (
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// This file has what an unusual picture needs before it is scaled. An ordinary one gets no filter from here.

const (
	// deinterlaceFilter leaves progressive frames alone. It halves the time base, which is put back.
	deinterlaceFilter = `bwdif=mode=send_frame:deint=interlaced,settb=1/90000`
	// rgbFilter converts by a matrix that the renditions can name.
	rgbFilter = `scale=out_color_matrix=bt709:out_range=tv:flags=bicubic+accurate_rnd+bitexact,format=yuv444p`
	// greyFilter keeps the levels of grey video in limited range, which the scaler would take for full. matrixFilter hides a matrix that it refuses.
	greyFilter   = `scale=in_range=pc:out_range=pc:flags=bicubic+accurate_rnd+bitexact,format=yuv420p,setparams=range=tv`
	matrixFilter = `setparams=colorspace=bt709`

	prepareFlags = deinterlaceFilter + rgbFilter + greyFilter + matrixFilter
)

// The code points of ITU-T H.273 that matter here.
const (
	matrixRGB = 0
	bt709     = 1
	bt601     = 6
	yCgCo     = 8
	bt2020    = 9
	// bt2020Constant differs from bt2020 only in saturated colours, and no browser takes it.
	bt2020Constant = 10
)

// turnFilters are indexed by quarter turns anticlockwise.
var turnFilters = [4][]string{1: {"transpose=cclock"}, 2: {"hflip", "vflip"}, 3: {"transpose=clock"}}

// prepare returns the filters that make the source's pictures progressive, upright and of the colour that they are tagged with.
func (r *recipe) prepare() (filters []string) {
	if validate.Deinterlaced(r.picture, r.coding) {
		filters = append(filters, deinterlaceFilter)
	}
	if matrix := r.coding.Color.Matrix; r.isRGB() {
		filters = append(filters, rgbFilter)
	} else if matrix != h26x.Unspecified && (matrix == yCgCo || matrix != r.color().Matrix) {
		filters = append(filters, matrixFilter)
	}
	if r.coding.Chroma == 0 && !r.coding.FullRange {
		filters = append(filters, greyFilter)
	}
	if r.picture.Mirrored {
		filters = append(filters, "hflip")
	}
	return append(filters, turnFilters[r.picture.Turns]...)
}

// isRGB is false for the encoders that write the code point of RGB by mistake, since RGB is never subsampled.
func (r *recipe) isRGB() bool { return r.coding.Color.Matrix == matrixRGB && r.coding.Chroma == 3 }

// color returns the renditions' tags, which are never left out. Players guess a missing matrix by the picture's size,
// and would then guess differently for a small rendition than for its source.
func (r *recipe) color() h26x.Color {
	known := func(code, last, otherwise uint8) uint8 {
		if code == 1 || code >= 4 && code <= last {
			return code
		}
		return otherwise
	}
	c, matrix, primaries := r.coding.Color, uint8(bt601), uint8(bt709)
	if r.isRGB() || max(r.picture.Width, r.picture.Height) >= 1280 || min(r.picture.Width, r.picture.Height) > 576 {
		matrix = bt709
	}
	if c.Primaries == bt2020 && !r.isRGB() || c.Matrix == bt2020Constant {
		matrix = bt2020
	}
	if matrix = known(c.Matrix, bt2020, matrix); matrix == bt2020 {
		primaries = bt2020
	}
	return h26x.Color{Primaries: known(c.Primaries, 12, primaries), Transfer: known(c.Transfer, 18, bt709), Matrix: matrix}
}
