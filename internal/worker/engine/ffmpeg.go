package engine

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/turns"
	"github.com/tombola-live/tombola/proof"
)

// ffmpeg starts fresh processes for each source. They see the video alone.
// The true timestamps, the captions and the audio are put back here, where no build can differ.
type ffmpeg struct {
	path    string
	timeout time.Duration
	// memoryBytes bounds a process's heap, for each of its outputs and once more for its input.
	memoryBytes uint64
	layout      layout
	turns       *turns.Queue
	hasLibopus  bool
	// tunables are added to glibc's, and preload has the stubs for unused libraries.
	tunables string
	preload  []*os.File
	// sandbox, if set, confines each process.
	sandbox *sandbox
	// cannotLoad, if set, is told of a process that could not load its program or a library.
	cannotLoad func()
	// inspect, if set, sees each process once it has loaded its libraries. An error ends the run.
	inspect func(ctx context.Context, pid int) error
}

func newFFmpeg() (*ffmpeg, error) {
	path, err := exec.LookPath("ffmpeg")
	if err != nil {
		return nil, fmt.Errorf("this network's engine is ffmpeg; install version 5.1 or later, with libx264: %w", err)
	}
	if err := checkAllocations(); err != nil {
		return nil, fmt.Errorf("%w; ffmpeg would take a refused allocation for damage, and its output could convict this worker", err)
	}
	f := &ffmpeg{path: path, timeout: 30 * time.Second, memoryBytes: 1 << 30, layout: overPipes, turns: turns.New(float64(runtime.GOMAXPROCS(0)))}
	version := f.versionText()
	if f.hasLibopus = bytes.Contains(version, []byte("--enable-libopus")); hasThreads(version) {
		f.layout = oneProcess
	}
	return f, nil
}

// formatVersion is the surest sign of a version, since a build from git has no number of its own.
var formatVersion = regexp.MustCompile(`libavformat +(\d+)\.`)

func hasThreads(version []byte) bool {
	const ofVersion7 = 61
	match := formatVersion.FindSubmatch(version)
	if match == nil {
		return false
	}
	major, _ := strconv.Atoi(string(match[1]))
	return major >= ofVersion7
}

// versionText also has the options with which the program was built.
func (f *ffmpeg) versionText() []byte {
	ctx, cancel := context.WithTimeout(context.Background(), f.timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, f.path, "-version")
	cmd.Env = f.environment()
	output, _ := cmd.Output() // A program that does not run is reported when it is traced.
	return output
}

// Start implements Engine.
func (f *ffmpeg) Start(h *proof.Header, renditions []Rendition, progress Progress) Transcoder {
	return f.start(h, renditions, progress, func() error { return nil })
}

// start has the outputs dropped if vouch fails, before or after they are made.
func (f *ffmpeg) start(h *proof.Header, renditions []Rendition, progress Progress, vouch func() error) Transcoder {
	t := newTranscoder()
	return t.start(FFmpeg, &ffmpegEncoder{ffmpeg: f, vouch: vouch, wake: t.wake}, h, renditions, progress)
}

const (
	// maxEncoded bounds the frames after the pre-roll that are given to ffmpeg. All are, kept or not,
	// because its input must not depend on when the cut became known.
	maxEncoded = validate.MaxFrames + 4*h26x.MaxReorder
	// reportEveryMs splits a long chunk, so that its output is released as it is made.
	reportEveryMs = 250
)

// An ffmpegEncoder feeds one source to a pipeline, and takes what comes out.
type ffmpegEncoder struct {
	ffmpeg *ffmpeg
	vouch  func() error
	wake   func()

	pipeline atomic.Pointer[pipeline]
	recipe   recipe
	// undecodable indexes the frames that are left out. fed counts those that have been dealt with, in decoding order.
	undecodable []int
	fed         int
	writes      int
	captions    [][]byte
	ended       bool
	turn        turns.Job
	tracks      []track
	// vouched says that the build was still the same when the first picture came out.
	vouched bool
	// milestones are those that have not been reached. newest is the last that was set, and finishedMs that of the last reached.
	milestones []milestone
	newest     milestone
	finishedMs uint32
}

// A milestone is reached when every rendition has finished that many of the source's frames. While no output is due,
// as during the pre-roll, the only sign of work is that the decoder has taken in that many writes.
type milestone struct {
	ms             uint32
	frames, writes int
}

func (m milestone) reached(p *pipeline, frames int, anyMade bool) bool {
	return m.frames <= frames && (anyMade || p.hasRead(m.writes))
}

func (e *ffmpegEncoder) advance(ctx context.Context, source *arrival, outputs []output) (uint32, bool, error) {
	if !source.hasVideo() {
		return source.prefix.Ms, source.whole != nil, nil
	}
	p := e.pipeline.Load()
	if p == nil {
		if !e.plan(source) {
			return source.prefix.Ms, false, nil
		}
		if err := e.vouch(); err != nil {
			return 0, false, err
		}
		p = e.startPipeline(ctx, outputs)
	}
	e.askForTurn(source, outputs[0].InParts)
	if err := e.feed(p, source); err != nil {
		return 0, false, err
	}
	encoded, saidAll, exited, err := p.result()
	if err != nil {
		return 0, false, err
	}
	if err := e.vouchForParts(outputs[0].InParts, encoded); err != nil {
		return 0, false, err
	}
	// An ffmpeg that is interrupted also says that it has finished, so its exit is waited for unless every frame is there.
	done := exited || saidAll && e.ended && e.hasAll(source, outputs, encoded)
	least := maxEncoded // The fewest source frames that any wanted rendition has finished.
	for i := range outputs {
		o := &outputs[i]
		if exited {
			if err := e.judgeDamage(source, o, len(encoded[i]), p.concealed); err != nil {
				return 0, false, err
			}
		}
		if o.Ctx.Err() != nil {
			continue
		}
		picked := source.picked(o.Profile)
		if err := e.take(&e.tracks[i], encoded[i], done, picked, source, o); err != nil {
			return 0, false, err
		}
		least = min(least, finished(source.kept(), picked, len(encoded[i])))
	}
	e.passMilestones(p, least, len(encoded[0]) > 0)
	if outputs[0].InParts {
		p.setPartDue(turns.LeftMs(source.header.NominalMs, source.prefix.Ms, e.finishedMs, true) <= partAwaitedMs)
	}
	return e.finishedMs, done, nil
}

func (e *ffmpegEncoder) startPipeline(ctx context.Context, outputs []output) *pipeline {
	profiles := make([]proof.Profile, len(outputs))
	for i := range outputs {
		profiles[i] = outputs[i].Profile
	}
	stages := e.recipe.stages(profiles)
	p := e.ffmpeg.run(ctx, stages, e.recipe.limits(profiles), e.wake)
	e.tracks = make([]track, len(outputs))
	e.turn = turns.Job{Cores: busyCores(e.recipe.layout, len(stages), len(profiles)), Pause: p.setPace, Yield: p.yield, PixelRate: e.recipe.sourcePixelRate()}
	p.write(e.recipe.inputHeader())
	e.pipeline.Store(p)
	return p
}

// askForTurn says how urgent the encoder's work is, if the source has ended or grown since the last call.
func (e *ffmpegEncoder) askForTurn(source *arrival, inParts bool) {
	if !e.ended && source.whole != nil {
		e.ffmpeg.turns.Whole(&e.turn, source.prefix.Ms-e.finishedMs)
	} else if source.prefix.Ms > e.newest.ms {
		e.ffmpeg.turns.Chunk(&e.turn, turns.LeftMs(source.header.NominalMs, source.prefix.Ms, e.finishedMs, inParts))
	}
}

// judgeDamage is for a rendition of which ffmpeg made so many frames before it exited. It refuses the source, or stamps an output that hides damage.
func (e *ffmpegEncoder) judgeDamage(source *arrival, o *output, frames int, concealed bool) error {
	due := e.due(source, o.Profile)
	if !e.ended || frames == 0 {
		return fmt.Errorf("%w: %d of its %d frames could be decoded", ErrBadSource, frames, due)
	}
	// Where timestamps disagree with the bitstream's order, a cap may leave ffmpeg a frame more or less. That is no damage.
	uncapped := proof.Profile{}
	if concealed || frames != due && due == e.due(source, uncapped) {
		o.stamp = &validate.ConcealedStamp
	}
	return nil
}

// passMilestones brings finishedMs up to date, and gives up the turn if no work is left.
func (e *ffmpegEncoder) passMilestones(p *pipeline, finishedFrames int, hasOutput bool) {
	for len(e.milestones) > 0 && e.milestones[0].reached(p, finishedFrames, hasOutput) {
		e.finishedMs, e.milestones = e.milestones[0].ms, e.milestones[1:]
	}
	if len(e.milestones) == 0 {
		e.ffmpeg.turns.Idle(&e.turn)
	}
}

// vouchForParts asks once more when the processes have loaded their files, because parts are signed before the run ends.
func (e *ffmpegEncoder) vouchForParts(inParts bool, encoded [][]mpegts.Frame) error {
	if !inParts || e.vouched || !slices.ContainsFunc(encoded, func(frames []mpegts.Frame) bool { return len(frames) > 0 }) {
		return nil
	}
	e.vouched = true
	return e.vouch()
}

func (e *ffmpegEncoder) hasAll(source *arrival, outputs []output, encoded [][]mpegts.Frame) bool {
	for i := range outputs {
		if len(encoded[i]) != e.due(source, outputs[i].Profile) {
			return false
		}
	}
	return true
}

// due counts a rendition's frames among all that ffmpeg has been given, kept or not.
func (e *ffmpegEncoder) due(source *arrival, profile proof.Profile) int {
	units := source.info.Video.Units[:e.fed]
	return len(source.decimator(profile).Pick(units, validate.DisplayOrder(units)[min(int(source.header.LeadIn), e.fed):]))
}

// finished counts the kept frames for which a rendition that has made so many owes nothing, but what its encoder holds.
func finished(kept, picked []int, made int) int {
	if owed := made + encoderHolds; owed < len(picked) {
		return slices.Index(kept, picked[owed])
	}
	return len(kept)
}

// plan writes the recipe. It reports false if that takes more of the source.
func (e *ffmpegEncoder) plan(source *arrival) bool {
	share, known := source.keyframeShare()
	if !known {
		return false
	}
	units, preRoll := source.info.Video.Units, int(source.header.LeadIn)
	if preRoll > 0 {
		// The leading frames of an open group refer to the group before, and nothing later refers to them.
		leading := slices.IndexFunc(units[1:], func(u mpegts.AccessUnit) bool { return u.PTS.Sub(units[0].PTS) >= 0 })
		if leading < 0 && source.whole == nil {
			return false
		} else if leading < 0 {
			leading = len(units) - 1
		}
		e.undecodable = validate.DisplayOrder(units[:1+leading])[:min(leading, preRoll)]
	}
	e.recipe = newRecipe(source, preRoll-len(e.undecodable), share, e.ffmpeg.layout)
	return true
}

// feed gives ffmpeg the new frames, and notes what it must make of them before it needs more.
func (e *ffmpegEncoder) feed(p *pipeline, source *arrival) error {
	if e.ended {
		return nil
	}
	track, preRoll := &source.info.Video, int(source.header.LeadIn)
	for ; e.fed < min(len(track.Units), preRoll+maxEncoded); e.fed++ {
		frame := track.Frame(e.fed)
		e.captions = append(e.captions, h26x.Captions(h26x.Codec(track.Codec), frame.Data))
		if !slices.Contains(e.undecodable, e.fed) {
			e.writes = p.write(inputFrame(track, frame)...)
		}
	}
	if len(source.shown) > 0 && slices.Max(source.shown) >= e.fed {
		return fmt.Errorf("%w: its frames are too far out of order", ErrBadSource)
	}
	next := milestone{source.prefix.Ms, min(int(source.prefix.Frames), max(e.fed-preRoll-validate.HeldFrames(&source.info), 0)), e.writes}
	if e.ended = source.whole != nil; e.ended {
		next.frames = int(source.prefix.Frames)
		p.closeInput()
	}
	if last := e.newest; next.ms > last.ms {
		steps := max(int(next.ms-last.ms)/reportEveryMs, 1)
		for i := 1; i <= steps; i++ {
			ms, frames := last.ms+(next.ms-last.ms)*uint32(i)/uint32(steps), last.frames+(next.frames-last.frames)*i/steps
			e.milestones = append(e.milestones, milestone{ms, frames, next.writes})
		}
		e.newest = next
	}
	return nil
}

func (e *ffmpegEncoder) stop() error {
	if p := e.pipeline.Load(); p != nil {
		e.ffmpeg.turns.Idle(&e.turn)
		p.stop()
	}
	return e.vouch()
}

func (e *ffmpegEncoder) used() time.Duration {
	if p := e.pipeline.Load(); p != nil {
		return p.used()
	}
	return 0
}
