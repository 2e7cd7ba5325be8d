package worker

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

func (s *session) beginInParts(renditions int) *offer {
	o := s.offer(renditions)
	o.InParts = true
	return s.begin(o)
}

// mark sends a chunk that finishes that many parts.
func (s *session) mark(o *offer, p segment.Prefix, parts uint8) {
	s.send(work.KindChunk, &work.Chunk{Attempt: o.trailer.Attempt, Frames: p.Frames, Ms: p.Ms, Parts: parts}, p.Data[o.sent:])
	o.sent = len(p.Data)
}

func prefixOf(source *validate.Expectation, ms uint32) segment.Prefix {
	prefixes := enginetest.Prefixes(source)
	return prefixes[slices.IndexFunc(prefixes, func(p segment.Prefix) bool { return p.Ms >= ms })]
}

func (w *world) markedPart(h proof.Header, p segment.Prefix, index uint8) *validate.Part {
	mark := h.Mark(len(p.Data), proof.Sum(p.Data), p.Frames, p.Ms)
	soFar, err := engine.Expect(w.network.Engine, &mark.Source, p.Data)
	require.NoError(w.t, err)
	return &validate.Part{Part: proof.Part{Index: index, Mark: mark}, Expect: soFar}
}

func TestSignsEachPartWithItsBytes(t *testing.T) {
	s := newWorker(t).link()
	o := s.beginInParts(1)
	task, source := o.Tasks[0], s.expectation(o)
	right, err := engine.Run(t.Context(), s.honest, source, task.Profile)
	require.NoError(t, err)
	requireSigned := func(got work.PartReceipt, part *validate.Part, sent []byte) {
		receipt := proof.Receipt{
			Job: work.JobOf(&o.Header, part.ID(s.network.Key), task.Profile, s.build.ID), Ticket: proof.Digest(s.network.Key, &task.Pay.Ticket),
			Output: proof.Sum(part.Media(task.Profile, right)), Worker: s.id.Key(), Signed: got.Signed,
		}
		require.True(t, receipt.Worker.Signs(s.network.Key, &receipt), "part %d", part.Index)
		require.Equal(t, receipt.Output, proof.Sum(part.Media(task.Profile, sent)))
	}

	prefix := prefixOf(source, 1000)
	s.mark(o, prefix, 2)
	var progress work.Progress
	sent := s.expect(work.KindProgress, &progress)
	require.Len(t, progress.Parts, 2)
	for i, got := range progress.Parts {
		requireSigned(got, s.markedPart(o.Header, prefix, uint8(i)), sent)
	}

	o.trailer.Parts = 6
	s.end(o)
	result, rest := s.result()
	require.Len(t, result.Parts, 4)
	for i, got := range result.Parts {
		requireSigned(got, &validate.Part{Part: proof.Part{Index: uint8(2 + i), Source: &source.Source, Last: i == 3}, Expect: source}, slices.Concat(sent, rest))
	}
	require.Equal(t, proof.Sum(right), result.Receipt.Output)
}

// A dribblingEngine waits for the whole source, and then releases its output frame by frame before it ends it. ffmpeg can do that too.
type dribblingEngine struct{ engine.Engine }

func (e dribblingEngine) Start(_ *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) {
		r := renditions[0]
		output, err := engine.Run(r.Ctx, e.Engine, source, r.Profile)
		for frames := range len(source.Times) {
			end, _ := mpegts.EndOfFrames(output, true, frames+1)
			progress(uint32(frames+1), [][]byte{output[:end]})
		}
		r.Done(output, err)
	})
}

func TestSignsNoPartBeforeTheEngineHasMadeAllOfIt(t *testing.T) {
	w := newWorker(t)
	w.cfg.Engine = dribblingEngine{w.honest}
	s := w.link()
	o := s.beginInParts(1)
	o.trailer.Parts = 6
	s.end(o)
	source, profile := s.expectation(o), o.Tasks[0].Profile
	var sent []byte
	var receipts []work.PartReceipt
	for range source.Times {
		var progress work.Progress
		sent = append(sent, s.expect(work.KindProgress, &progress)...)
		receipts = append(receipts, progress.Parts...)
	}
	result, rest := s.result()
	require.Len(t, receipts, 5, "only the output's end finishes its last part")
	require.Len(t, result.Parts, 1)
	for i, got := range append(receipts, result.Parts...) {
		part := validate.Part{Part: proof.Part{Index: uint8(i), Last: i == 5}, Expect: source}
		require.Equal(t, proof.Sum(part.Media(profile, slices.Concat(sent, rest))), got.Output, "part %d", i)
	}
}

// A referee would make another part of each of these marks than a worker that had been sent what follows.
// This engine looks at no chunk, like one that has fallen behind.
func TestSignsNoPartForAMarkThatMisleads(t *testing.T) {
	w := newWorker(t)
	w.holdRenditions()
	s := w.link()
	for want, spoil := range map[string]func(*offer, *segment.Prefix){
		"do not finish part 1": func(_ *offer, p *segment.Prefix) { p.Frames = p.Frames * 6 / 10 },
		"ends inside a frame":  func(_ *offer, p *segment.Prefix) { p.Data = p.Data[:len(p.Data)-mpegts.PacketBytes] },
		"took back":            func(_ *offer, p *segment.Prefix) { p.Ms = 2001 },
		"no last part":         func(o *offer, _ *segment.Prefix) { o.trailer.Parts = 2 },
	} {
		o := s.beginInParts(1)
		prefix := prefixOf(s.expectation(o), 1000)
		spoil(o, &prefix)
		s.mark(o, prefix, 2)
		s.end(o)
		s.declined(work.BadSource, want)
	}
}

// A hoardingEngine releases nothing before its source has ended.
type hoardingEngine struct{ engine.Engine }

func (e hoardingEngine) Start(h *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return e.Engine.Start(h, renditions, nil)
}

func TestAPartConvictsOnlyIfItsMarkAloneDecidesItsBytes(t *testing.T) {
	t.Parallel()
	w, profile := newWorld(t, proof.RoleReferee, engine.FFmpeg), proof.DefaultLadder()[3]
	require.NoError(t, checkVerdictFolder(w.cfg.Dir))
	source, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: 2000, Frames: 60, Time: 1, FrameRate: 30_000, KeyframeShare: 10}, clip.Segment(0))
	require.NoError(t, err)
	whole, err := engine.Run(t.Context(), w.honest, source, profile)
	require.NoError(t, err)
	header := source.Source.Header()
	part := w.markedPart(header, prefixOf(source, 1100), 1)
	right, wrong := proof.Sum(part.Media(profile, whole)), proof.Hash{1}
	damaged := func(context.Context, engine.Engine, *validate.Expectation) error {
		return fmt.Errorf("%w: a hole", engine.ErrDamaged)
	}

	for _, c := range []struct {
		name        string
		part        *validate.Part
		claimed     proof.Hash
		engine      engine.Engine
		search      func(context.Context, engine.Engine, *validate.Expectation) error
		patience    time.Duration
		convictions int
	}{
		{"the part of a worker that had the whole source", part, right, w.honest, engine.Doubt, time.Hour, 0},
		{"a mark that is too short", w.markedPart(header, prefixOf(source, 500), 1), right, w.honest, engine.Doubt, time.Hour, 0},
		{"an engine that wants more than the mark", part, wrong, hoardingEngine{w.honest}, engine.Doubt, 100 * time.Millisecond, 0},
		{"a damaged source", part, wrong, w.honest, damaged, time.Hour, 0},
		{"a wrong part", part, wrong, w.honest, engine.Doubt, time.Hour, 1},
	} {
		signer, job := identity.New(), work.JobOf(&header, c.part.ID(w.network.Key), profile, w.build.ID)
		claim := proof.Receipt{Job: job, Output: c.claimed, Worker: signer.Key()}
		signer.Sign(w.network.Key, &claim)
		referee := &worker{
			cfg: Config{Dir: w.cfg.Dir, search: c.search, patience: patience{mark: c.patience}}, network: w.network, id: w.id, ledger: w.ledger, alive: t.Context(),
			unfiled: map[*work.Verdict]struct{}{}, hearing: map[proof.Receipt]int{}, cases: map[proof.Key]*caseFile{},
		}
		offer := &Offer{Header: &header, Job: job, Part: c.part, Task: &work.Task{Profile: profile, Claims: []proof.Receipt{claim}}}
		_, _, err := referee.hear(t.Context(), &localEngine{Engine: c.engine, installed: w.honest}, offer, c.part.Expect, nil)
		require.NoError(t, err, c.name)
		referee.background.Wait()
		require.Len(t, w.ledger.convicted, c.convictions, c.name)
	}
}
