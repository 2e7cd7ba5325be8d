package samples

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A Quirk is a stream that breaks a rule or a habit, and that ffmpeg plays all the same.
// It has QuirkFrames frames at 30 a second and a tone, and the brightness of its top left corner tells each frame's number.
type Quirk struct {
	// Name ends in .flv for RTMP, and in .ts for the other protocols.
	Name string
	// Refusal, if set, is part of the cause for which it must be refused.
	Refusal string
	// Frames in [Damaged[0], Damaged[1]) may be wrong, and a few of them missing.
	Damaged [2]int
	// Missing reports whether the video pauses at a frame, so that the one before stays.
	Missing func(frame int) bool

	// silentMs is when its tone is missing, if ever.
	silentMs [2]int
	// nearly says that damaged frames must still look like the picture.
	nearly    bool
	arguments string
	edit      func(testing.TB, []byte) []byte
}

// QuirkFrames is the length of every Quirk.
const QuirkFrames = 180

const (
	// Frame n's corner has the luma firstLuma + lumaStep × (n mod lumas).
	firstLuma, lumaStep, lumas = 20, 7, 31

	numbered = `-f lavfi -i testsrc2=s=128x96:r=30[a];color=s=32x32:r=30,geq=lum=20+7*mod(N\,31):cb=128:cr=128:a=255[b];[a][b]overlay ` + tone + "-t 6 -crf 14 "
	// Keyframes fall between the cuts, so that most segments have a pre-roll.
	avc  = numbered + x264 + "-g 100 -x264-params b-adapt=0:bframes=3"
	hevc = numbered + x265 + "keyint=100:scenecut=0:b-adapt=0:bframes=3:open-gop=0"
)

func quirk(name, arguments string, edit func(testing.TB, []byte) []byte) Quirk {
	return Quirk{Name: name, arguments: arguments, edit: edit}
}

func (q Quirk) damaged(from, to int) Quirk { q.Damaged = [2]int{from, to}; return q }

func (q Quirk) muted(fromMs, toMs int) Quirk { q.silentMs = [2]int{fromMs, toMs}; return q }

func (q Quirk) bridged() Quirk { q.nearly = true; return q }

func (q Quirk) refused(cause string) Quirk { q.Refusal = cause; return q }

// paused keeps only every so many frames of those in [from, to).
func (q Quirk) paused(from, to, every int) Quirk {
	q.Missing = func(n int) bool { return n >= from && n < to && (n-from+1)%every != 0 }
	numbers := strings.NewReplacer("FROM", strconv.Itoa(from), "TO", strconv.Itoa(to), "EVERY", strconv.Itoa(every))
	q.arguments += numbers.Replace(` -vf select=lt(n\,FROM)+gte(n\,TO)+not(mod(n-FROM+1\,EVERY)) -fps_mode passthrough`)
	return q
}

const (
	twoTracks  = " -map 0:v -map 1:a -map 1:a "
	turnedLeft = " -bsf:v h264_metadata=display_orientation=insert:"
)

// Quirks has several of each kind.
var Quirks = []Quirk{
	// Timestamps that disagree with the bitstream.
	quirk("b-frames-no-offset.flv", avc, editTags(func(t *tag) { t.setOffset(0) })),
	quirk("stamped-in-display-time.flv", avc, editTags(func(t *tag) { t.ms += t.offset(); t.setOffset(0) })),
	quirk("negative-offsets.ts", avc, editFrames(withNegativeOffsets)),
	quirk("depth-unstated-negative-offsets.ts", avc, editFrames(withNegativeOffsets, cutSPS(4))),
	quirk("hevc-negative-offsets.ts", hevc, editFrames(withNegativeOffsets)),
	quirk("hevc-no-offset.ts", hevc, editFrames(withoutOffsets)),
	quirk("depth-unstated-no-offset.ts", avc, editFrames(withoutOffsets, cutSPS(4))),

	// Complaints that harm no picture.
	quirk("vendor-sei.ts", avc, editFrames(withBrokenSEI)),
	quirk("vendor-sei-hevc.ts", hevc, editFrames(withBrokenSEI)),

	// Headers that a strict parser refuses.
	quirk("cut-vui.ts", avc, editFrames(cutSPS(2))),
	quirk("two-sps.flv", avc, withSecondSPS),
	quirk("scaling-lists.flv", avc+":cqm=jvt:nal-hrd=vbr -maxrate 500k -bufsize 500k -g 60", nil),
	quirk("hevc-sub-layers.ts", hevc+":temporal-layers=1:scaling-list=default", editFrames(withSubLayerLevel)),

	// Frames that do not match messages one to one.
	quirk("field-pictures.ts", numbered+x264, inFields(1)),
	quirk("field-pairs.ts", numbered+x264, inFields(2)),
	quirk("slices-apart.flv", avc+":slices=3", slicesApart),
	quirk("start-codes.flv", avc, editTags((*tag).useStartCodes)),
	quirk("frames-together.ts", avc+" -bf 0 -x264-params bframes=0", editFrames(together)),
	quirk("b-frames-together.ts", avc, editFrames(together)),
	quirk("frames-astride.ts", hevc, editFrames(astride)),

	// A damaged or lost frame.
	quirk("one-bad-length.flv", avc, editPicture(40, func(t *tag) { t.body[videoHeaderBytes+2]++ })),
	quirk("one-cut-frame.flv", avc, editPicture(41, func(t *tag) { t.body = t.body[:len(t.body)/2] })).damaged(36, 100),
	quirk("one-garbled-header.flv", avc, editPicture(41, func(t *tag) { copy(t.body[videoHeaderBytes+5:], "\x00\x01\x01\xff") })).damaged(36, 120),
	quirk("one-lost-frame.ts", avc, editFrames(without(41))).damaged(36, 100),
	quirk("one-lost-frame-hevc.ts", hevc, editFrames(without(41))).damaged(36, 100),
	quirk("one-lost-p-frame-hevc.ts", hevc+":bframes=0:slices=2", editFrames(without(41))).damaged(41, 100).bridged(),
	quirk("one-scrambled-packet.ts", avc, scrambleOnePacket).damaged(0, 120),
	quirk("lost-packets.ts", avc, losePackets).damaged(0, 100),
	quirk("lost-packets-hevc.ts", hevc, losePackets).damaged(0, 100),

	// Video that pauses or thins out while the audio goes on.
	quirk("static-screen.flv", avc+" -x264-params bframes=0", nil).paused(20, 160, 999),
	quirk("static-b-frames.flv", avc, nil).paused(22, 160, 999),
	quirk("static-hevc.ts", hevc+":bframes=0", nil).paused(50, 170, 999),
	quirk("thin.flv", avc+" -x264-params bframes=0", nil).paused(20, 170, 40),
	quirk("video-stops.ts", avc, nil).paused(50, QuirkFrames, 999),
	quirk("one-picture.ts", avc, nil).paused(1, QuirkFrames, 999),

	// Tracks that do not arrive together.
	quirk("video-in-clumps.flv", avc, inClumps(videoTag, 1500)),
	quirk("video-in-long-clumps.flv", avc+" -x264-params bframes=0", inClumps(videoTag, 2900)),
	quirk("audio-in-clumps.flv", avc, inClumps(audioTag, 2300)),
	quirk("video-behind.flv", avc, behind(videoTag, 3500)),
	quirk("audio-behind.flv", avc, behind(audioTag, 3500)),

	// Audio that stops while the video goes on.
	quirk("muted.flv", avc, dropping(1000, 5000, audioTag)).muted(1000, 5000),
	quirk("muted-briefly.flv", avc+" -ac 2", dropping(1900, 2700, audioTag)).muted(1900, 2700),
	quirk("muted-to-the-end.flv", avc+" -ac 6", dropping(1500, 9000, audioTag)).muted(1500, 9000),
	quirk("muted-from-the-start.flv", avc+" -ac 2", dropping(0, 3000, audioTag)).muted(0, 3000),

	// Single timestamps that are far out.
	quirk("stray-video-times.flv", avc, straying(videoTag, 50, 3*3600_000)),
	quirk("stray-video-times-nearby.flv", avc, straying(videoTag, 61, 3000)),
	quirk("stray-audio-times.flv", avc, straying(audioTag, 70, 3600_000)),

	// Tracks that cannot be used.
	quirk("dvb-ac3.ts", avc+" -c:a ac3 -mpegts_flags system_b", withoutDescriptors("\x05\x04AC-3")).refused("AC-3 is not supported"),
	quirk("unlabelled-ac3.ts", avc+" -c:a ac3 -mpegts_flags system_b", withoutDescriptors("\x05\x04AC-3", "\x6a")).refused("AC-3 is not supported"),
	quirk("dvb-eac3.ts", avc+" -c:a eac3 -mpegts_flags system_b", withoutDescriptors("\x05\x04EAC3")).refused("E-AC-3 is not supported"),
	quirk("mislabelled-audio.ts", avc, mislabelled(false)).refused("not AAC in ADTS"),
	quirk("mislabelled-video.ts", avc, mislabelled(true)).refused("no picture of that codec"),
	quirk("aac-without-header.flv", avc, withoutAACHeader(false)).refused("no sequence header"),
	quirk("aac-in-adts.flv", avc, withoutAACHeader(true)),
	quirk("ac3-beside-aac.ts", avc+twoTracks+"-c:a:0 ac3 -mpegts_flags system_b", nil),
	quirk("mp2-beside-aac.ts", avc+twoTracks+"-c:a:0 mp2", nil),
	quirk("mpeg2-beside-h264.ts", avc+" -map 0:v -map 0:v -map 1:a -c:v:0 mpeg2video", nil),
	quirk("silent-first-track.ts", avc+twoTracks, withoutPID(0x101)),

	// Streams that cannot be played as they are meant.
	quirk("fast-clock.flv", avc, retimed(func(ms int) int { return 10 * ms })).refused("10 times faster"),
	quirk("intra-refresh-joined-late.flv", avc+" -t 20 -an -x264-params intra-refresh=1:keyint=60", dropping(0, 500, videoTag)).refused("too long without a keyframe"),

	// Tables that mislead.
	quirk("audio-not-in-pmt.ts", avc, editTables(withoutAudioListed)),
	quirk("audio-under-another-id.ts", avc, editTables(listedUnderAnotherID("\x0f\xe1\x01"))),
	quirk("video-under-another-id.ts", avc, editTables(listedUnderAnotherID("\x1b\xe1\x00"))).refused("lists it under another id"),
	quirk("first-program-absent.ts", avc, editTables(withAbsentProgram)),
	quirk("wrong-table-sums.ts", avc, editTables(withWrongSum)),

	// Pictures that must be turned.
	quirk("turned-left.flv", avc+" -vf transpose=clock"+turnedLeft+"rotate=90", nil),
	quirk("upside-down.ts", avc+" -vf hflip,vflip"+turnedLeft+"rotate=180", nil),
	quirk("turned-behind-each-keyframe.ts", avc+" -g 45 -vf transpose=clock"+turnedLeft+"rotate=90", editFrames(astride)),
	quirk("mirrored.ts", avc+" -vf hflip"+turnedLeft+"flip=horizontal", nil),
	quirk("turned-right-hevc.ts", hevc+" -vf transpose=cclock", editFrames(turnedRight)),
}

// InShortGOPs has streams with nothing odd, and a keyframe every 2 s.
var InShortGOPs = []Quirk{
	quirk("closed.ts", avc+" -g 60", nil),
	quirk("open.ts", avc+":open-gop=1 -g 60", nil),
	quirk("open-hevc.ts", hevc+":keyint=60:open-gop=1", nil),
}

// QuirkNamed returns one of Quirks.
func QuirkNamed(name string) Quirk {
	return Quirks[slices.IndexFunc(Quirks, func(q Quirk) bool { return q.Name == name })]
}

// RTMP reports whether it is sent by RTMP.
func (q Quirk) RTMP() bool { return strings.HasSuffix(q.Name, ".flv") }

// Make returns the stream.
func (q Quirk) Make(t testing.TB) []byte {
	t.Helper()
	data, err := os.ReadFile(Encode(t, q.Name, q.arguments))
	require.NoError(t, err)
	if q.edit != nil {
		data = q.edit(t, data)
	}
	return data
}

// RequirePlayed decodes a rendition's segments, joined. It demands the right picture, upright, at every
// moment outside the damage, no wait for a frame that would stall a player, and all of the sound.
func (q Quirk) RequirePlayed(t testing.TB, rendition []byte) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rendition.ts")
	require.NoError(t, os.WriteFile(path, rendition, 0o600))
	video, audio := Decode(t, path)
	// It fails at the least complaint.
	corners := FFmpeg(t, "-xerror", "-err_detect", "explode", "-i", path, "-an", "-fps_mode", "passthrough", "-vf", "crop=2:2:iw/8:ih/8", "-f", "rawvideo", "-")
	require.Len(t, corners, 6*len(video))
	require.Greater(t, video[0].Width, video[0].Height, "the picture's shape")
	q.requireSound(t, path, audio)

	shown := func(n int) int {
		for q.Missing != nil && q.Missing(n) {
			n--
		}
		return n
	}
	seen := map[int]bool{}
	for i, frame := range video {
		n := int(float64(frame.Time-video[0].Time)*30 + 0.5)
		if i > 0 {
			require.Greater(t, frame.Time, video[i-1].Time)
			require.LessOrEqual(t, frame.Time-video[i-1].Time, Seconds(0.51), "the wait for frame %d", n)
		}
		luma := Luma(shown(min(n, QuirkFrames-1)))
		if seen[n] = true; n < q.Damaged[0] || n >= q.Damaged[1] {
			require.InDelta(t, luma, corners[6*i], 3, "the picture at frame %d", n)
		} else if q.nearly {
			require.InDelta(t, luma, corners[6*i], 2*lumaStep, "the concealed picture at frame %d", n)
		}
	}
	require.InDelta(t, float64(audio[len(audio)-1].Time), float64(video[len(video)-1].Time), 0.51, "where the video ends")
	for n := range QuirkFrames {
		require.True(t, seen[n] || shown(n) != n || n >= q.Damaged[0] && n < q.Damaged[1], "frame %d is missing", n)
	}
	if q.Missing == nil {
		require.InDelta(t, QuirkFrames, len(video), float64(min(q.Damaged[1], 4)), "video frames")
	}
}

// requireSound demands sound without a break, which is the tone wherever that was sent and otherwise silence.
func (q Quirk) requireSound(t testing.TB, path string, audio []Frame) {
	const frameSamples, marginMs = 1024, 120
	frames, step := 2.0, 0.002
	if q.silentMs[1] > 0 {
		frames, step = 6, 0.012 // Silence comes in whole frames, and only as far as the last picture's decoding time.
	}
	require.InDelta(t, QuirkFrames*48000/30/frameSamples, len(audio), frames, "audio frames")
	for i := 1; i < len(audio); i++ {
		require.InDelta(t, frameSamples/48000.0, float64(audio[i].Time-audio[i-1].Time), step, "the sound breaks at its frame %d", i)
	}
	sound := FFmpeg(t, "-xerror", "-i", path, "-vn", "-ac", "1", "-f", "s8", "-")
	for at := marginMs; (at+marginMs)*48 < len(sound); at += 20 {
		silent := !slices.ContainsFunc(sound[at*48:][:480], func(sample byte) bool { return sample+1 > 2 })
		if from, to := q.silentMs[0], q.silentMs[1]; min(max(at-from, from-at), max(at-to, to-at)) > marginMs {
			require.Equal(t, at > from && at < to, silent, "whether it is silent at %d ms", at)
		}
	}
}
