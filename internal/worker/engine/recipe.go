package engine

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// Every flag that touches the bytes is part of the network's rules. Threads inside a codec would make them vary.
const (
	// commonFlags keep ffmpeg from reading ahead, and from changing timestamps.
	commonFlags = `-nostdin -hide_banner -v error -xerror -copyts -filter_complex_threads 1 -threads 1 -protocol_whitelist pipe
		-nofind_stream_info -fflags +noparse+nofillin -reinit_filter 0 -max_pixels 17000000 -noautorotate`
	sourceFlags = `-codec_whitelist h264,hevc -c:v %s -strict %s -f ivf -i pipe:0`
	rawInFlags  = `-codec_whitelist rawvideo -f nut -i pipe:0`
	// Without h264Flags, a decoder that began at an open group's keyframe may withhold the frames that it still has at the end.
	h264Flags = `-flags2 +showall `

	// keepFilter drops the pre-roll, and makes the timestamps rise by at least 1 ms. Rate control follows them.
	keepFilter  = `trim=start_frame=%d,setpts='if(N,max(PTS-STARTPTS,PREV_OUTPTS+90),0)'`
	scaleFilter = `scale=%d:%d:out_range=tv:flags=bicubic+accurate_rnd+bitexact,format=yuv420p,setsar=1`
	colorFilter = `setparams=range=tv:color_primaries=%d:color_trc=%d:colorspace=%d`

	outputFlags = `-map [%s] -fps_mode passthrough -enc_time_base 1:90000 -threads 1 -flags +bitexact -fflags +bitexact -map_metadata -1
		-protocol_whitelist pipe -flush_packets 1 %s pipe:%d`
	rawOutFlags = `-c:v rawvideo -write_index 0 -avioflags direct -f nut`
	// Without fps, x264 takes its level and its first frame's budget from a rate that the source's headers may have wrong.
	x264Flags = `-c:v libx264 -preset veryfast -bf 0 -crf %d -maxrate %dk -bufsize %dk -rc_init_occupancy %d -a53cc 0
		-x264-params scenecut=0:rc-lookahead=0:sync-lookahead=0:cpu-independent=1:aud=1:repeat-headers=1:fps=%d/1000 -f flv`

	allFlags = commonFlags + sourceFlags + h264Flags + rawInFlags + keepFilter + scaleFilter + colorFilter + outputFlags + rawOutFlags + x264Flags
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
	color   h26x.Color
	// frameRate is nominal, in frames for 1,000 s.
	frameRate int
	// skip counts the decoded frames that are pre-roll.
	skip int
	// reorder is how many frames the decoder may hold back. If strict, it holds all that the level allows.
	reorder int
	strict  bool
	layout
}

func newRecipe(h *proof.Header, info *mpegts.Info, skip int, layout layout) recipe {
	r := recipe{
		codec: info.Video.Codec, picture: info.Picture, color: knownColor(info.Coding.Color),
		frameRate: int(min(max(h.FrameRate, 1000), 240_000)), skip: skip, reorder: info.Coding.Reorder, layout: layout,
	}
	// Left to guess how far frames are reordered, a decoder drops one whenever it has guessed too low.
	if first := info.Video.Units[0]; info.Coding.Unstated {
		if r.strict = first.PTS != first.DTS; !r.strict {
			r.reorder = 1
		}
	}
	return r
}

// knownColor leaves out the code points that are reserved, and the matrices that scaling to 4:2:0 does not keep.
func knownColor(c h26x.Color) h26x.Color {
	upTo := func(code, last uint8) uint8 {
		if code == 1 || code >= 4 && code <= last {
			return code
		}
		return h26x.Unspecified
	}
	if c.Matrix == 8 {
		c.Matrix = h26x.Unspecified
	}
	return h26x.Color{Primaries: upTo(c.Primaries, 12), Transfer: upTo(c.Transfer, 18), Matrix: upTo(c.Matrix, 9)}
}

// held is how many frames go in before the first comes out. x264 holds one, until the next shows how long it lasts.
func (r *recipe) held() int { return r.reorder + 1 }

type size struct{ width, height int }

func (r *recipe) size(height uint16) (s size) {
	s.width, s.height = validate.Form{}.Size(r.picture, proof.Profile{Height: height})
	return s
}

func (r *recipe) pixelRate(s size) int { return s.width * s.height * r.frameRate / 1000 }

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

// A group is renditions that are scaled from one base picture in one process.
type group struct {
	base       size
	renditions []int
	load       int
}

// groups decides where each rendition is encoded. Whether that is beside the decoder never depends on the other renditions.
func (r *recipe) groups(profiles []proof.Profile) (beside, apart []group) {
	light := r.pixelRate(size{r.picture.Width, r.picture.Height}) <= r.lightSource
	for i, profile := range profiles {
		base, load := r.size(max(profile.Height, r.baseHeight)), r.pixelRate(r.size(profile.Height))
		groups, room := &apart, r.encoderLoad
		if light && load <= r.lightRendition {
			groups, room = &beside, math.MaxInt
		}
		at := slices.IndexFunc(*groups, func(g group) bool { return g.base == base && g.load+load <= room })
		if at < 0 {
			at, *groups = len(*groups), append(*groups, group{base: base})
		}
		g := &(*groups)[at]
		g.renditions, g.load = append(g.renditions, i), g.load+load
	}
	return beside, apart
}

func (r *recipe) stages(profiles []proof.Profile) []stage {
	beside, apart := r.groups(profiles)
	decoder, stages := commandLine{}, make([]stage, 1+len(apart))
	// Each base picture is scaled once, however many take it.
	takers := map[size][]string{}
	for _, g := range beside {
		takers[g.base] = append(takers[g.base], decoder.encode(r, g, profiles)...)
		stages[0].renditions = append(stages[0].renditions, g.renditions...)
	}
	for i, g := range apart {
		label := fmt.Sprint("raw", i)
		takers[g.base] = append(takers[g.base], label)
		decoder.output(label, rawOutFlags)
		encoder := commandLine{}
		encoder.split("0:v", "null", encoder.encode(r, g, profiles))
		stages[1+i] = stage{encoder.args(rawInFlags), g.renditions}
	}
	var bases []string
	for base, labels := range takers {
		bases = append(bases, fmt.Sprintf("base%dx%d", base.width, base.height))
		decoder.split(bases[len(bases)-1], fmt.Sprintf(scaleFilter, base.width, base.height), labels)
	}
	decoder.split("0:v", fmt.Sprintf(keepFilter, r.skip), bases)
	stages[0].args = decoder.args(r.inputFlags())
	return stages
}

// encoderFlags aim at a quality, under a cap on the bitrate. An encoder that aims at a bitrate starts each segment too low.
// The buffer starts nine tenths full, so two seconds have at most 1.115 times the profile's bitrate.
func (r *recipe) encoderFlags(profile proof.Profile) string {
	kbps := int(min(profile.Kbps, maxKbps))
	rate, buffer := max(kbps*8/10, 1), max(kbps*7/10, 1)
	return fmt.Sprintf(x264Flags, startingQuality(kbps, r.size(profile.Height)), rate, buffer, buffer*900, r.frameRate)
}

// maxKbps is more than an output has room for, and keeps the flags within what ffmpeg parses.
const maxKbps = 1_000_000

// startingQuality returns x264's rate factor. It is 21 at the default ladder's 3 or 4 bits a second for each pixel,
// and 5 less, which is finer, for each doubling of that.
func startingQuality(kbps int, s size) int {
	const sixteenthOfLeast = 2200 / 16 // In thousandths of a bit, of the range from 2.2 to 4.4.
	sixteenths := kbps * 1_000_000 / (s.width * s.height) / sixteenthOfLeast
	return min(max(21-5*(bits.Len(uint(sixteenths))-bits.Len(16)), 6), 36)
}

func (r *recipe) inputFlags() string {
	flags, decoder, strictness := h264Flags, "h264", "normal"
	if r.codec == mpegts.HEVC {
		flags, decoder = "", "hevc"
	}
	if r.strict {
		strictness = "strict"
	}
	return flags + fmt.Sprintf(sourceFlags, decoder, strictness)
}

// A commandLine collects one process's filters and outputs.
type commandLine struct {
	chains, outputs []string
}

// encode adds a group's renditions, and returns the labels at which they take the base picture.
func (c *commandLine) encode(r *recipe, g group, profiles []proof.Profile) (labels []string) {
	for _, i := range g.renditions {
		in, out, profile := fmt.Sprint("in", i), fmt.Sprint("out", i), profiles[i]
		to := r.size(profile.Height)
		c.split(in, fmt.Sprintf(scaleFilter+","+colorFilter, to.width, to.height, r.color.Primaries, r.color.Transfer, r.color.Matrix), []string{out})
		c.output(out, r.encoderFlags(profile))
		labels = append(labels, in)
	}
	return labels
}

// split adds filters that take their pictures from one label, and give them to others. A chain goes before those that it feeds.
func (c *commandLine) split(from, filters string, to []string) {
	c.chains = slices.Insert(c.chains, 0, fmt.Sprintf("[%s]%s,split=%d[%s]", from, filters, len(to), strings.Join(to, "][")))
}

func (c *commandLine) output(label, flags string) {
	c.outputs = append(c.outputs, fmt.Sprintf(outputFlags, label, flags, firstOutputFD+len(c.outputs)))
}

func (c *commandLine) args(input string) []string {
	return strings.Fields(strings.Join([]string{commonFlags, input, "-filter_complex", strings.Join(c.chains, ";"), strings.Join(c.outputs, " ")}, " "))
}
