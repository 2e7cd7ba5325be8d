package engine

import (
	"fmt"
	"math"
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// Every flag that touches the bytes is part of the network's rules. Threads inside a codec would make them vary.
const (
	// commonFlags keep ffmpeg from reading ahead, and from changing timestamps.
	// The only use of its report of progress is to say that it has written its last byte.
	commonFlags = `-nostdin -hide_banner -v level+warning -nostats -progress pipe:2 -stats_period 3600
		-max_error_rate 1 -copyts -filter_complex_threads 1 -threads 1 -protocol_whitelist pipe
		-nofind_stream_info -fflags +noparse+nofillin -reinit_filter 0 -max_pixels 17000000 -noautorotate`
	sourceFlags = `-codec_whitelist h264,hevc -c:v %s -strict %s -f ivf -i pipe:0`
	rawInFlags  = `-codec_whitelist rawvideo -avioflags direct -f nut -i pipe:0`
	// Without h264Flags, a decoder that began at an open group's keyframe may withhold the frames that it still has at the end.
	h264Flags = `-flags2 +showall `
	// Without hevcFlags, a decoder from version 7 drops every frame from a lost one to the next keyframe.
	hevcFlags = `-flags +output_corrupt `

	// keepFilter drops the pre-roll, and makes the timestamps rise by at least 1 ms. Rate control follows them.
	// Before version 7, once two are out of order, ffmpeg puts times of its own in their place, from 0. Those count as a nominal interval each.
	keepFilter = `trim=start_frame=%d,setpts='if(N,if(lt(PTS,%d),PREV_OUTPTS+%d,max(PTS-STARTPTS,PREV_OUTPTS+%d)),0)'`
	// decimateFilter is validate.Decimator. Variable 0 is the earliest time for the next frame, and 1 is its turn.
	decimateFilter = `select='if(gte(%[1]s,ld(0)),1+0*st(0,max(%[1]s+%[3]d,st(1,max(ld(1),%[1]s)+%[2]d)-%[4]d)))'`
	scaleFilter    = `scale=%d:%d:out_range=tv:flags=bicubic+accurate_rnd+bitexact,format=yuv420p,setsar=1`
	colorFilter    = `setparams=range=tv:color_primaries=%d:color_trc=%d:colorspace=%d`

	outputFlags = `-map [%s] -fps_mode passthrough -enc_time_base 1:90000 -threads 1 -flags +bitexact -fflags +bitexact -map_metadata -1
		-protocol_whitelist pipe -flush_packets 1 %s pipe:%d`
	rawOutFlags = `-c:v rawvideo -write_index 0 -avioflags direct -f nut`
	// Without fps, x264 takes its level and its first frame's budget from a rate that the source's headers may have wrong.
	x264Flags = `-c:v libx264 -preset veryfast -bf 0 -a53cc 0
		%sscenecut=0:rc-lookahead=0:sync-lookahead=0:cpu-independent=1:aud=1:repeat-headers=1:fps=%d/1000 -f flv`
	// searchParams take a third off x264's time, and win back most of the picture that this costs: see journal/decisions/transcoding/cheaper-recipe.md.
	searchParams = `weightp=0:me=dia:aq-mode=2:deadzone-intra=9:deadzone-inter=12:dct-decimate=0:`
	// What a fixed camera shows stays, and so do the flaws in its flat parts.
	handHeldParams, fixedParams = `aq-strength=0.4:`, `aq-strength=0.75:`
	// A small picture needs a finer search or split macroblocks, and those are cheap there. A fixed camera gains only from the second.
	largeSearch  = `subme=1:partitions=i8x8:`
	mediumSearch = `subme=3:partitions=i8x8:`
	smallSearch  = `subme=3:partitions=p8x8,i8x8:`
	fixedSearch  = `subme=1:partitions=p8x8,i8x8:`
	leastLevel   = `level=3.1:`

	allFlags = commonFlags + sourceFlags + h264Flags + hevcFlags + rawInFlags + keepFilter + prepareFlags + decimateFilter + scaleFilter + colorFilter + outputFlags + rawOutFlags +
		x264Flags + searchParams + handHeldParams + fixedParams + largeSearch + mediumSearch + smallSearch + fixedSearch + leastLevel + bitrateFlags + movingParams + stillParams + floorFilter
)

// A layout says how the renditions of a source are shared among processes. Its loads are in pixels a second.
type layout struct {
	// baseHeight is the picture from which all smaller renditions are scaled, whether or not it is a rendition itself.
	baseHeight uint16
	// The decoder's process also encodes a rendition if both it and the source are light.
	lightSource, lightRendition int
	// encoderLoad is what each other process is given, unless one rendition is more.
	encoderLoad int
}

var (
	// oneProcess is for an ffmpeg that runs each decoder and encoder on a thread of its own, as versions from 7 do.
	oneProcess = layout{720, math.MaxInt, math.MaxInt, 0}
	// overPipes gives each process about half of a core. It takes 1080p30 as a light source, and 480p30 as a light rendition.
	// An encoder gets 720p60, or all that is below that in the default ladder.
	overPipes = layout{720, 64e6, 14e6, 56e6}
)

// A recipe is all that steers ffmpeg for one source. None of it depends on how the source ends.
type recipe struct {
	codec   mpegts.Codec
	picture h26x.Picture
	coding  h26x.Coding
	// frameRate is nominal, in frames for 1,000 s.
	frameRate int
	// keyframeShare is a percentage.
	keyframeShare int
	decimator     func(proof.Profile) validate.Decimator
	// skip counts the decoded frames that are pre-roll.
	skip int
	// strict says that the decoder holds back all the frames that the level allows.
	strict bool
	// dropsFirst says that all renditions drop the same frames, which then need not be scaled. A scaler has no memory, so no byte changes.
	dropsFirst bool
	layout
}

func newRecipe(source *arrival, skip, keyframeShare int, layout layout) recipe {
	h, info := &source.header, &source.info
	return recipe{
		codec: info.Video.Codec, picture: info.Picture, coding: info.Coding,
		frameRate: int(min(max(h.FrameRate, 1000), 240_000)), skip: skip, strict: validate.ReordersFully(info), layout: layout,
		decimator: source.decimator, keyframeShare: keyframeShare,
	}
}

// encoderHolds counts the frames that x264 keeps back: one, until the next shows how long it lasts.
const encoderHolds = 1

type size struct{ width, height int }

func (r *recipe) size(height uint16) (s size) {
	s.width, s.height = validate.Form{}.Size(r.picture, proof.Profile{Height: height})
	return s
}

func (s size) pixelRate(frameRate int) int { return s.width * s.height * frameRate / 1000 }

func (r *recipe) sourcePixelRate() int {
	return size{r.picture.Width, r.picture.Height}.pixelRate(r.frameRate)
}

// rate returns a rendition's nominal frames in 1,000 s.
func (r *recipe) rate(profile proof.Profile) int { return int(profile.FrameRate(uint32(r.frameRate))) }

// limits bounds what ffmpeg may write for each profile, with the frames that will not be kept.
func (r *recipe) limits(profiles []proof.Profile) []int {
	limits := make([]int, len(profiles))
	for i, profile := range profiles {
		limits[i] = min(encodedBytes(profile, validate.Extent{Picture: r.picture, Frames: maxEncoded, Ms: 2 * proof.MaxDurationMs}), 2*proof.MaxOutputBytes)
	}
	return limits
}

// A stage is one process. The first decodes the source, and each of the others reads raw pictures from it.
type stage struct {
	args []string
	// renditions index the profiles that it encodes, in the order of its outputs. The first stage's raw outputs follow them.
	renditions []int
}

// A route is the filters that make a rendition's pictures. The first of them always run beside the decoder.
// Which they are depends only on the source and the profile, so that a rendition is the same whatever is made with it.
type route struct{ shared, own []string }

func (r *recipe) route(profile proof.Profile) route {
	scale := func(s size) string { return fmt.Sprintf(scaleFilter, s.width, s.height) }
	keep := fmt.Sprintf(keepFilter, r.skip, inputOrigin/2, 1000*1000*mpegts.TicksPerMs/r.frameRate, validate.MinInterval)
	color, sizes := r.color(), r.sizes(profile)
	to := route{shared: slices.Concat([]string{keep}, r.prepare(), []string{scale(sizes[0])})}
	if d := r.decimator(profile); d.Period > 0 {
		now := "pts"
		if d.Interval > 0 {
			now = fmt.Sprint("n*", d.Interval)
		}
		at := len(to.shared)
		if r.dropsFirst {
			at--
		}
		to.shared = slices.Insert(to.shared, at, fmt.Sprintf(decimateFilter, now, d.Period, d.Gap, d.Burst))
	}
	for _, s := range sizes[1:] {
		to.own = append(to.own, scale(s))
	}
	to.own = append(to.own, fmt.Sprintf(colorFilter, color.Primaries, color.Transfer, color.Matrix))
	to.own = append(to.own, floorFilters(r.keyframeShare, sizes[len(sizes)-1])...)
	return to
}

// sizes returns the pictures through which a rendition is scaled. The first is its base, and the last is its own.
func (r *recipe) sizes(profile proof.Profile) []size {
	const stillBaseHeight = 1080
	own, middle := r.size(profile.Height), r.baseHeight*2/3
	switch {
	case profile.Height >= r.baseHeight:
		return []size{own, own}
	case r.keyframeShare >= stillShare:
		// Scaling twice blurs text. A still picture is cheap to encode, which pays for scaling it once.
		return []size{r.size(stillBaseHeight), own}
	case profile.Height <= middle/2:
		// A further step is harmless if it at least halves the picture.
		return []size{r.size(r.baseHeight), r.size(middle), own}
	}
	return []size{r.size(r.baseHeight), own}
}

// A group is renditions that one process makes from the same raw pictures.
type group struct {
	shared     []string
	renditions []int
	load       int
}

// stages decides where each rendition is encoded. Whether that is beside the decoder never depends on the other renditions.
func (r *recipe) stages(profiles []proof.Profile) []stage {
	r.dropsFirst = !slices.ContainsFunc(profiles, func(p proof.Profile) bool { return r.decimator(p) != r.decimator(profiles[0]) })
	light := r.sourcePixelRate() <= r.lightSource
	decoder, stages := commandLine{}, make([]stage, 1)
	var groups []group
	for i, profile := range profiles {
		to, load := r.route(profile), r.size(profile.Height).pixelRate(r.rate(profile))
		if light && load <= r.lightRendition {
			decoder.output(slices.Concat(to.shared, to.own), r.encoderFlags(profile))
			stages[0].renditions = append(stages[0].renditions, i)
			continue
		}
		at := slices.IndexFunc(groups, func(g group) bool { return slices.Equal(g.shared, to.shared) && g.load+load <= r.encoderLoad })
		if at < 0 {
			at, groups = len(groups), append(groups, group{shared: to.shared})
		}
		groups[at].renditions, groups[at].load = append(groups[at].renditions, i), groups[at].load+load
	}
	for _, g := range groups {
		decoder.output(g.shared, rawOutFlags)
		encoder := commandLine{}
		for _, i := range g.renditions {
			encoder.output(r.route(profiles[i]).own, r.encoderFlags(profiles[i]))
		}
		stages = append(stages, stage{encoder.args(rawInFlags), g.renditions})
	}
	stages[0].args = decoder.args(r.inputFlags())
	return stages
}

func (r *recipe) encoderFlags(profile proof.Profile) string {
	frameRate := max(r.rate(profile), leastFrameRate)
	return fmt.Sprintf(x264Flags, rateFlags(int(profile.Kbps), r.keyframeShare, frameRate)+r.searchParams(profile)+r.levelParam(profile), frameRate)
}

func (r *recipe) searchParams(profile proof.Profile) string {
	const smallSide, mediumSide = 240, 360
	s, params := r.size(profile.Height), searchParams+handHeldParams
	if r.keyframeShare >= fixedShare {
		params = searchParams + fixedParams
	}
	switch side := min(s.width, s.height); {
	case r.keyframeShare >= textShare:
		return "" // Text that scrolls needs all of the preset, and a picture that is mostly still is cheap anyway.
	case side > mediumSide:
		return params + largeSearch
	case r.keyframeShare >= fixedShare:
		return params + fixedSearch
	case side > smallSide:
		return params + mediumSearch
	}
	return params + smallSearch
}

// levelParam gives a slow source's rendition a higher level than its nominal rate needs, since the rate may rise. Every player takes that level.
func (r *recipe) levelParam(profile proof.Profile) string {
	const slowRate, mostAcross, mostMacroblocks, mostKbps = 29_000, 169, 3600, 10_000
	s := r.size(profile.Height)
	columns, rows := (s.width+15)/16, (s.height+15)/16
	if r.frameRate >= slowRate || max(columns, rows) > mostAcross || columns*rows > mostMacroblocks || profile.Kbps > mostKbps {
		return ""
	}
	return leastLevel
}

func (r *recipe) inputFlags() string {
	flags, decoder, strictness := h264Flags, "h264", "normal"
	if r.codec == mpegts.HEVC {
		flags, decoder = hevcFlags, "hevc"
	}
	if r.strict {
		strictness = "strict"
	}
	return flags + fmt.Sprintf(sourceFlags, decoder, strictness)
}
