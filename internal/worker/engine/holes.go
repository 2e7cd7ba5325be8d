package engine

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// Where part of a picture is missing, a decoder may say nothing, and leave what its buffer last held. Which buffer that is
// depends on the other renditions, on the chunks and, from version 7, on the timing of threads. This file looks for such holes.

const (
	// holdFilter ends only with its input, so the decoder never has a buffer back. Each new one is zeroed.
	holdFilter = "reverse"
	// holdFlags give each frame a thread. Each thread keeps the pictures that its frame could refer to, so also those that are never shown:
	// the grey ones that stand in for references which never came, and those to which film grain is yet to be added.
	holdFlags = "-thread_type frame -threads %d "
	// sampleFilter takes every third sample, and so meets both fields of the smallest block.
	sampleFilter = "setparams=colorspace=%s,scale=ceil(iw/6)*2:ceil(ih/3):in_range=pc:out_range=pc:flags=neighbor,format=%s"
	// dyeFilter writes over a picture in its own buffer.
	dyeFilter = "lut=c0=maxval*0.6:c1=maxval*0.3:c2=maxval*0.8"
	// numberFilter gives pictures times that any muxer takes.
	numberFilter = "setpts=N/TB"
	// dirtyHeap has glibc fill all memory that it hands out.
	dirtyHeap = ":glibc.malloc.perturb=90"

	// spacers is more frames than a decoder holds back.
	spacers = h26x.MaxReorder + 4
	// stackBytes is what a thread reserves. It touches little of that, but the kernel's limit counts it all.
	stackBytes = 8 << 20
)

// searchBytes bounds the pictures that all searches hold.
var (
	searchBytes  = int64(min(machineBytes()/2, 16<<30))
	searchMemory = semaphore.NewWeighted(searchBytes)
)

// ErrDamaged marks what a search has found in a source.
var ErrDamaged = errors.New("the source is damaged")

func damage(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Doubt returns ErrDamaged if honest runs of the engine may differ on a source without its decoder's complaint.
// Any other error is this machine's, and says nothing of the source.
// It decodes the source again and keeps all of its pictures, so it is only for disputes.
func Doubt(ctx context.Context, engine Engine, source *validate.Expectation) error {
	decoder, ok := engine.(interface {
		findHoles(context.Context, *validate.Expectation) error
	})
	if !ok || source.Source.Frames == 0 {
		return nil
	}
	err := decoder.findHoles(ctx, source)
	if errors.Is(err, ErrBadSource) {
		return damage("%v", err)
	}
	return err
}

// A search has the frames that the engine gives its decoder for one source.
type search struct {
	ffmpeg
	recipe recipe
	track  *mpegts.Track
	frames []mpegts.Frame
	// flags are added to the decoder's.
	flags string
}

func (f *ffmpeg) findHoles(ctx context.Context, whole *validate.Expectation) error {
	source, encoder := &arrival{kind: FFmpeg, header: whole.Source.Header()}, ffmpegEncoder{ffmpeg: f}
	if err := source.end(whole); err != nil {
		return err
	}
	encoder.plan(source)
	s := search{ffmpeg: *f, recipe: encoder.recipe, track: &source.info.Video}
	for i := range min(len(s.track.Units), whole.PreRoll+maxEncoded) {
		if !slices.Contains(encoder.undecodable, i) {
			s.frames = append(s.frames, s.track.Frame(i))
		}
	}
	// A picture that is never shown cannot be looked at, and others may be predicted from it.
	if s.hidesPictures() {
		return damage("one of its frames holds a second picture")
	}
	// A thread's tables are smaller than a picture.
	need := int64(2*len(s.frames)+4*spacers) * int64(s.recipe.coding.BufferBytes)
	if need > searchBytes {
		return fmt.Errorf("its pictures take %d MiB, and this machine has %d for a search", need>>20, searchBytes>>20)
	}
	if err := searchMemory.Acquire(ctx, need); err != nil {
		return err
	}
	defer searchMemory.Release(need)
	s.memoryBytes += uint64(need)
	return s.run(ctx)
}

// hidesPictures reports whether a frame has more than one picture, or two fields. An HEVC decoder complains of that itself.
func (s *search) hidesPictures() bool {
	var sequence h26x.Sequence
	return s.track.Codec == mpegts.H264 && slices.ContainsFunc(s.frames, func(frame mpegts.Frame) bool {
		var pictures []h26x.Unit
		for rest := frame.Data; len(rest) > 0; {
			end := new(h26x.Splitter).Next(h26x.H264, rest)
			if end <= 0 {
				end = len(rest)
			}
			if unit, err := sequence.Complete(h26x.H264, rest[:end]); err != nil {
				return true
			} else if unit.Data != nil {
				pictures = append(pictures, unit)
			}
			rest = rest[end:]
		}
		return len(pictures) > 2 || len(pictures) == 2 && !pictures[0].Pair(&pictures[1])
	})
}

// run compares a decode that reuses no buffer with one that does, as a worker's does.
func (s *search) run(ctx context.Context) error {
	var fresh, reused []string
	var zeros bool
	runs, running := errgroup.WithContext(ctx)
	runs.Go(func() (err error) {
		fresh, zeros, err = s.inFreshBuffers(running)
		return err
	})
	runs.Go(func() (err error) {
		reused, err = s.inReusedBuffers(running)
		return err
	})
	switch err := runs.Wait(); {
	case err != nil:
		return err
	case len(fresh) != len(s.frames):
		return damage("its %d frames decode to %d pictures", len(s.frames), len(fresh))
	case !slices.Equal(fresh, reused):
		return damage("its pictures depend on what the decoder's memory last held")
	case !zeros:
		return nil
	}
	// A sound picture may have zeros too. In grey or RGB, that is black.
	dyed, err := s.inDyedBuffers(ctx)
	if err == nil && !slices.Equal(fresh, dyed) {
		return damage("part of a picture is never decoded")
	}
	return err
}

// inFreshBuffers returns each picture's hash, and whether any has a pixel that is zero in every plane.
func (s search) inFreshBuffers(ctx context.Context) (hashes []string, zeros bool, err error) {
	s.flags, s.memoryBytes = fmt.Sprintf(holdFlags, len(s.frames)), s.memoryBytes+uint64(len(s.frames))*stackBytes
	matrix, format, pixelBytes := "bt709", "yuyv422", 4
	if s.recipe.isRGB() {
		matrix, format, pixelBytes = "gbr", "rgb24", 3
	} else if s.onePlane() {
		format, pixelBytes = "gray", 1
	}
	sample := []string{holdFilter, numberFilter, fmt.Sprintf(sampleFilter, matrix, format)}
	hashes, err = s.decode(ctx, []string{holdFilter}, sample, func(input *os.File, samples io.Reader) error {
		s.write(input, s.frames)
		input.Close()
		in, pixel, zero := bufio.NewReaderSize(samples, 1<<16), make([]byte, pixelBytes), make([]byte, pixelBytes)
		for {
			if _, err := io.ReadFull(in, pixel); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			zeros = zeros || bytes.Equal(pixel, zero)
		}
	})
	slices.Reverse(hashes)
	return hashes, zeros, err
}

// onePlane reports whether the pictures have no planes for colour. An H.264 decoder gives grey pictures those too.
func (s *search) onePlane() bool { return s.recipe.coding.Chroma == 0 && s.track.Codec == mpegts.HEVC }

func (s search) inReusedBuffers(ctx context.Context) ([]string, error) {
	s.tunables = dirtyHeap
	return s.decode(ctx, nil, nil, func(input *os.File, _ io.Reader) error {
		s.write(input, s.frames)
		return nil
	})
}

// inDyedBuffers first has more buffers filled than the source needs, and those dyed and handed back.
func (s *search) inDyedBuffers(ctx context.Context) ([]string, error) {
	frames, dotBytes := slices.Clone(s.frames), int(s.recipe.coding.Depth+7)/8
	if !s.onePlane() {
		dotBytes *= 3
	}
	if s.track.Codec == mpegts.HEVC {
		// An open group's keyframe starts afresh each time if it is marked as following a splice.
		const cleanRandomAccess, brokenLinkAccess = "\x00\x00\x01\x2a", "\x00\x00\x01\x20"
		frames[0].Data = bytes.ReplaceAll(frames[0].Data, []byte(cleanRandomAccess), []byte(brokenLinkAccess))
	}
	// One spacer pushes the last picture out of the decoder. Another takes the buffers that were still references, and so were not dyed.
	start := frames[:min(len(frames), spacers)]
	spacer := slices.Repeat(start, (spacers+len(start)-1)/len(start))
	fillers, dyed := slices.Concat(frames, slices.Repeat(spacer, 5)), len(frames)+3*len(spacer)
	if s.track.Codec == mpegts.H264 {
		// It has no such mark, and a decoder drops the pictures whose order counts go back.
		grey, err := h26x.GreyBefore(frames[0].Data, len(fillers))
		if err != nil {
			return nil, damage("%v", err)
		}
		for i := range fillers {
			fillers[i].Data = grey[i]
		}
	}
	hashed := []string{fmt.Sprint("trim=start_frame=", dyed), holdFilter}
	order := make([]string, dyed)
	for i := range order {
		order[i] = strconv.Itoa(i)
	}
	// Unlike holdFilter, shuffleframes lets go as soon as it is full. Those after it must pass on a burst, which scale and setpts do not.
	dye := []string{fmt.Sprint("trim=end_frame=", dyed), numberFilter, "shuffleframes=" + strings.Join(order, "|"), dyeFilter, "crop=1:1:exact=1"}
	hashes, err := s.decode(ctx, hashed, dye, func(input *os.File, dots io.Reader) error {
		s.write(input, fillers[:dyed+len(spacer)])
		_, err := io.CopyN(io.Discard, dots, int64(dyed*dotBytes))
		s.write(input, slices.Concat(fillers[dyed+len(spacer):], frames))
		return err
	})
	hashes = hashes[:min(len(hashes), len(s.frames))]
	slices.Reverse(hashes)
	return hashes, err
}

func (s *search) write(input io.Writer, frames []mpegts.Frame) {
	for _, frame := range frames {
		data := net.Buffers(inputFrame(s.track, frame))
		_, _ = data.WriteTo(input) // Its exit says if it has stopped reading.
	}
}

// decode returns a hash of each picture that leaves the first filters, uncropped. What leaves the others is for talk, which also writes the frames.
func (s *search) decode(ctx context.Context, hashed, others []string, talk func(input *os.File, output io.Reader) error) ([]string, error) {
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	ctx, cancel := context.WithTimeoutCause(ctx, s.timeout, fmt.Errorf("ffmpeg took more than %v", s.timeout))
	defer cancel()
	var line commandLine
	if line.output(append(hashed, numberFilter), "-c:v rawvideo -hash murmur3 -f framehash"); others != nil {
		line.output(others, "-c:v rawvideo -f rawvideo")
	}
	// A conversion would copy each picture, and hand its buffer back.
	args := line.args("-noauto_conversion_filters -flags2 +ignorecrop " + s.flags + s.recipe.inputFlags())
	proc, outputs, err := s.startProcess(ctx, kill, args, len(line.outputs), nil)
	if err != nil {
		return nil, err
	}
	defer closeAll(outputs)
	listed := make(chan []byte)
	go func() {
		list, _ := io.ReadAll(outputs[0]) // A list that is cut short has too few pictures.
		listed <- list
	}()
	_, _ = proc.stdin.Write(append([]byte(inputMagic), s.recipe.inputHeader()...))
	err = talk(proc.stdin, outputs[len(outputs)-1])
	proc.stdin.Close()
	var hashes []string
	for row := range strings.Lines(string(<-listed)) {
		if row[0] != '#' {
			hashes = append(hashes, row[strings.LastIndexByte(row, ',')+1:])
		}
	}
	<-proc.exited
	concealed, complaint := proc.complaint(true)
	if concealed {
		complaint = damage("its decoder reports damage")
	} else if bytes.Contains(proc.log.text, []byte("Changing video frame properties")) {
		// Such a source is refused, unless ffmpeg reads its headers otherwise than Tombola does.
		complaint = damage("its picture changes inside the segment")
	}
	return hashes, cmp.Or(context.Cause(ctx), complaint, err)
}
