package engine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A pipeline is the processes that serve one source. None of its methods blocks but stop.
type pipeline struct {
	kill   context.CancelCauseFunc
	wake   func()
	input  chan struct{}
	exited chan struct{}

	mu      sync.Mutex
	pending [][]byte
	closed  bool
	// paused says that its processes are stopped, and awaited that others' are.
	paused, awaited bool
	// yields says that it runs at a lower priority.
	yields bool
	// partDue says that its next frames end a part.
	partDue bool
	// These count the writes that were queued, that were sent to the decoder, and that it has taken in.
	written, sent, read int
	processes           []*process
	// frames has each rendition's that may be used, and withheld those that were read after them.
	frames, withheld [][]mpegts.Frame
	// finished says that all of the processes have, by their own word, and ended that they have exited.
	finished, ended bool
	err             error
	// concealed says that the decoder met damage. It may be read once all have exited.
	concealed bool
}

// run starts a process for each stage. It calls wake soon after input has been read or frames have come out, and when all have exited.
func (f *ffmpeg) run(ctx context.Context, stages []stage, limits []int, wake func()) *pipeline {
	p := &pipeline{wake: wake, input: make(chan struct{}, 1), exited: make(chan struct{})}
	p.frames, p.withheld = make([][]mpegts.Frame, len(limits)), make([][]mpegts.Frame, len(limits))
	ctx, p.kill = context.WithCancelCause(ctx)
	go func() {
		ctx, cancel := context.WithTimeoutCause(ctx, f.timeout, fmt.Errorf("ffmpeg took more than %v", f.timeout))
		defer cancel()
		err := p.supervise(ctx, f, stages, limits)
		p.mu.Lock()
		p.ended, p.err = true, err
		p.mu.Unlock()
		close(p.exited)
		wake()
	}()
	return p
}

// supervise returns nil only if every process ended by itself, and none complained of anything but damage.
func (p *pipeline) supervise(ctx context.Context, f *ffmpeg, stages []stage, limits []int) error {
	var processes []*process
	var streams []*stream
	// The decoder comes last, because it is given the other processes' inputs.
	for i, s := range slices.Backward(stages) {
		var raw []*os.File
		if isDecoder := i == 0; isDecoder {
			for _, encoder := range processes {
				raw = append(raw, encoder.stdin)
			}
		}
		proc, outputs, err := f.startProcess(ctx, p.kill, s.args, len(s.renditions), raw)
		if err != nil {
			p.kill(fmt.Errorf("start ffmpeg: %w", err))
			break
		}
		for k, rendition := range s.renditions {
			streams = append(streams, newStream(outputs[k], rendition, limits[rendition]))
			defer outputs[k].Close()
		}
		processes = slices.Insert(processes, 0, proc)
	}
	p.mu.Lock()
	p.processes = processes
	yields := p.yields
	p.mu.Unlock()
	if yields {
		p.yield()
	}
	var feeder sync.WaitGroup
	feeder.Go(func() {
		if ctx.Err() == nil {
			p.feed(ctx, f, processes)
		}
		endInputs(processes)
	})
	sound := true
	for _, proc := range processes {
		p.collect(ctx, streams, processes, proc.finished)
		sound = sound && proc.sound
	}
	if sound && ctx.Err() == nil {
		p.mu.Lock()
		p.finished = true
		p.mu.Unlock()
		p.wake()
	}
	var complaints []error
	for i, proc := range processes {
		<-proc.exited
		concealed, complaint := proc.complaint(i == 0)
		p.concealed, complaints = p.concealed || concealed, append(complaints, complaint)
	}
	feeder.Wait()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if errors.Is(complaints[0], ErrBadSource) {
		return complaints[0] // The encoders only lost their input.
	}
	return errors.Join(complaints...)
}

// endInputs ends that of the decoder, which is the first process, and those of the encoders once it has finished.
func endInputs(processes []*process) {
	for i, proc := range processes {
		if i > 0 {
			<-processes[0].finished
		}
		endInput(proc.stdin)
	}
}

// feed writes the input until it is closed. If the decoder stops reading early, its exit or its outputs say why.
func (p *pipeline) feed(ctx context.Context, f *ffmpeg, processes []*process) {
	// An encoder skips what comes before its input's header.
	for _, proc := range processes {
		_, _ = proc.stdin.WriteString(inputMagic)
	}
	for _, proc := range processes {
		if f.inspect == nil {
			break
		}
		for !allRead(proc.stdin) {
			if !await(hurriedLook, proc.exited) {
				return
			}
		}
		if err := f.inspect(ctx, proc.pid); err != nil {
			p.kill(err)
			return
		}
	}
	decoder := processes[0]
	for closed := false; !closed; {
		select {
		case <-p.input:
		case <-decoder.exited:
			return
		}
		var pending [][]byte
		p.mu.Lock()
		pending, closed, p.pending = p.pending, p.closed, nil
		written := p.written
		p.mu.Unlock()
		if _, err := decoder.stdin.Write(slices.Concat(pending...)); err != nil {
			return
		}
		p.mu.Lock()
		p.sent = written
		p.mu.Unlock()
	}
}

// collect reads the outputs from time to time, and once more when a process has finished.
// To be woken for each frame of each rendition took a twentieth of a worker's CPU.
func (p *pipeline) collect(ctx context.Context, streams []*stream, processes []*process, finished <-chan struct{}) {
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	for wait, running := usualLook, true; running; {
		running = await(wait, finished)
		newFrames, flooded := p.readOutputs(streams, buffer[:])
		if newFrames || !running {
			p.releaseFrames(ctx, processes)
		}
		inputTaken := p.noteInputTaken(processes[0])
		wait = p.nextLook(flooded)
		if running && (newFrames || inputTaken) {
			p.wake()
		}
	}
}

// readOutputs adds each stream's new frames to those that are withheld.
func (p *pipeline) readOutputs(streams []*stream, buffer []byte) (newFrames, flooded bool) {
	for _, s := range streams {
		frames, bytes, err := s.read(buffer)
		if err != nil {
			p.kill(err)
		}
		p.withheld[s.rendition] = append(p.withheld[s.rendition], frames...)
		newFrames = newFrames || len(frames) > 0
		flooded = flooded || bytes >= floodBytes
	}
	return newFrames, flooded
}

// noteInputTaken reports whether the decoder has caught up with its input since the last look.
func (p *pipeline) noteInputTaken(decoder *process) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.read >= p.sent || !allRead(decoder.stdin) {
		return false
	}
	p.read = p.sent
	return true
}

func (p *pipeline) nextLook(flooded bool) time.Duration {
	wait := usualLook
	if flooded {
		wait = floodedLook
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.paused && (p.closed || p.awaited || p.partDue) {
		return min(wait, hurriedLook)
	}
	return wait
}

// releaseFrames passes on the frames that have been read, unless something that happened before they were written will fail the run.
// Parts are signed as their frames come, so it is too late to find that at the run's end.
func (p *pipeline) releaseFrames(ctx context.Context, processes []*process) {
	for i, proc := range processes {
		if !proc.trusted(i == 0) || ctx.Err() != nil {
			return
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, frames := range p.withheld {
		p.frames[i], p.withheld[i] = append(p.frames[i], frames...), nil
	}
}

// write queues input, and returns how many writes there have been.
func (p *pipeline) write(data ...[]byte) (written int) {
	p.send(func() {
		p.pending, p.written = append(p.pending, data...), p.written+1
		written = p.written
	})
	return written
}

// hasRead reports whether the decoder has taken in that many writes.
func (p *pipeline) hasRead(writes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.read >= writes
}

func (p *pipeline) setPartDue(due bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.partDue = due
}

func (p *pipeline) closeInput() { p.send(func() { p.closed = true }) }

func (p *pipeline) send(change func()) {
	p.mu.Lock()
	change()
	p.mu.Unlock()
	select {
	case p.input <- struct{}{}:
	default:
	}
}

// result returns each rendition's frames so far, and whether every process has finished by its own word, and has exited.
func (p *pipeline) result() (frames [][]mpegts.Frame, finished, exited bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.frames), p.finished, p.ended, p.err
}

// stop kills the processes that are left, and waits for them unless they have finished.
func (p *pipeline) stop() {
	p.kill(nil)
	if _, finished, _, _ := p.result(); !finished {
		<-p.exited
	}
}

func (p *pipeline) used() (total time.Duration) {
	p.mu.Lock()
	processes := p.processes
	p.mu.Unlock()
	for _, proc := range processes {
		total += proc.used()
	}
	return total
}
