package engine

import (
	"fmt"
	"math"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// A fresh encoder must divide a segment's bits between its keyframe and the rest before it has seen the rest.
// The header's keyframe share tells it how. The constants here were fitted to footage: see journal/decisions/transcoding/rate-control.md.
const (
	// bitrateFlags end inside x264's parameters.
	bitrateFlags = `-b:v %[1]dk -maxrate %[1]dk -bufsize %[2]dk -rc_init_occupancy %[3]d -x264-params `
	// movingParams size the keyframe, and keep its cost from starving the next three frames. Nothing finer than qpmin can be seen.
	// With a low qcomp, the first frames cannot mislead x264 much.
	movingParams = `qcomp=0.4:qpmin=11:zones=0,0,b=%.3f/1,3,b=%.2f:`
	// stillParams let the keyframe take the whole buffer, and the next frame refine it in one go. The rest may spend what those left.
	stillParams = `qcomp=0.25:qpmin=4:qpstep=20:zones=0,0,b=99999/1,1,b=100/2,9999,b=2.5:`
	// floorFilter adds to the quantiser of every frame but the first. Rate control makes up for that wherever the bitrate is the limit,
	// so all that it does is raise qpmin for those frames. See journal/decisions/transcoding/fewer-bytes.md.
	floorFilter = `addroi=0:0:iw:ih:qoffset=%d/51,sidedata=mode=delete:type=REGIONS_OF_INTEREST:enable='not(n)'`

	// A share is taken as at least leastShare. A camera is fixed from fixedShare on, a picture may be text from textShare, and is still from stillShare. All are percentages.
	leastShare, fixedShare, textShare, stillShare = 7, 12, 25, 30
	// leastFrameRate is the lowest that x264 is told, in frames for 1,000 s. It makes its buffer at least as long as one frame.
	leastFrameRate = 15_000
	// maxKbps is more than an output has room for, and keeps the flags within what ffmpeg parses.
	maxKbps = 1_000_000
)

// rateFlags end inside x264's parameters. frameRate is in frames for 1,000 s. Any share gives an output within its size bound.
func rateFlags(kbps, share, frameRate int) string {
	kbps, share = min(kbps, maxKbps), max(share, leastShare)
	// ofSegment returns so many thousandths of two seconds' budget, in kbit.
	ofSegment := func(thousandths int) int { return max(2*kbps*thousandths/1000, 2) }
	if share >= stillShare {
		keyframe := min(14*share, 700)
		return fmt.Sprintf(bitrateFlags, ofSegment(1050-keyframe)/2, ofSegment(keyframe), 1000*ofSegment(keyframe)) + stillParams
	}
	// x264 plans no frame above half of its buffer, which also stops a keyframe that the zone would make too large.
	rest, buffer, favour := 1030-11*share, 100+20*share, 1.0
	if share < textShare {
		// The more of a picture stays, the more frames inherit the keyframe's quality. A lookahead would see that, and favour it more than most senders do.
		share = min(leastShare+(share-leastShare)*3/2, 21)
		rest, buffer, favour = 1030-14*share, min(100+30*share, 560), 1+float64(share-leastShare)/40
	}
	return fmt.Sprintf(bitrateFlags, ofSegment(rest)/2, ofSegment(buffer), 900*ofSegment(buffer)) +
		fmt.Sprintf(movingParams, favour*keyframeFactor(share, frameRate)*1000/float64(rest), float64(100+4*share)/100)
}

// floorFilters keep x264 from spending bits on flaws that nobody can see, in a picture of which much stays as its keyframe had it.
// One that moves all over would lose 0.1 dB by them, and text has the preset's own search. A small picture shows its flaws sooner.
func floorFilters(share int, picture size) []string {
	const steadyShare = 9
	offset := 3
	switch side := min(picture.width, picture.height); {
	case share < steadyShare || share >= textShare:
		return nil
	case side > 360:
		offset = 8
	case side > 240:
		offset = 7
	}
	return []string{fmt.Sprintf(floorFilter, offset)}
}

// keyframeFactor is how many times finer the keyframe must be than x264's first guess, which allows it
// about the bits of one frame. Square roots are the same on every processor, where math.Pow is not.
func keyframeFactor(share, frameRate int) float64 {
	u, fps := float64(share)/20, float64(frameRate)/1000
	return 0.032 * u * u * math.Sqrt(u) * fps * math.Sqrt(math.Sqrt(fps*fps*fps))
}

// keyframeShare returns the header's or, if it has none, that of the source's first frames. It reports false until they have come.
func (a *arrival) keyframeShare() (percent int, known bool) {
	const usualShare = 12
	if a.header.KeyframeShare > 0 {
		return int(a.header.KeyframeShare), true
	}
	var meter segment.ShareMeter
	track := &a.info.Video
	known = a.whole != nil
	for i, unit := range track.Units {
		meter.Add(track.Frame(i).Data, i == 0, unit.DTS.Sub(track.Units[max(i-1, 0)].DTS))
		if unit.DTS.Sub(track.Units[0].DTS) >= validate.ShareTicks {
			known = true
			break
		}
	}
	if meter.Percent() == 0 {
		return usualShare, known
	}
	return int(meter.Percent()), known
}
