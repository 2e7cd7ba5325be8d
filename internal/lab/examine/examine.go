// Package examine completes the record of a run with real video. Gateways cut and sign such a stream, so an
// encoder knows neither its sources nor their positions. This package finds them among the sources that workers
// were sent, holds each against the frames that the encoder sent, and makes a sample of the outputs again.
package examine

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// undecided stands for the time that the observer gives a segment that it never sees.
const undecided = 6 * scenario.VideoPeriod

// Config describes a run whose load is over.
type Config struct {
	Dir   string
	Plan  *scenario.Plan
	Clips map[scenario.Clip]*footage.Clip
	// Engine is the network's, and Cores how many runs of it there may be at once.
	Engine engine.Engine
	Cores  int
	Record *record.Writer
}

type place struct {
	channel  uint32
	position proof.Position
}

// A slot is what the record says of one position.
type slot struct {
	// decided is when a reader first saw it.
	decided record.Time
	// listed and honest are by rendition. The second has the outputs that honest runs gave, with their sources.
	listed map[uint8]proof.Hash
	honest map[job]proof.Hash
}

type job struct {
	source    proof.Hash
	rendition uint8
}

// A source is one statement, and the capture that its bytes came from.
type source struct {
	*record.Source
	*slot
	footage.Match
	channel uint32
	audio   proof.Hash
}

type examiner struct {
	Config
	captures []*record.Capture
	sources  map[proof.Source]*source
	slots    map[place]*slot
}

// Run writes a Segment for each Capture, and an Examination for each that reached a worker.
func Run(ctx context.Context, cfg Config) error {
	x := &examiner{Config: cfg, sources: map[proof.Source]*source{}, slots: map[place]*slot{}}
	if err := x.read(); err != nil {
		return err
	}
	found, err := x.match()
	if err != nil {
		return err
	}
	remakes, ctx := errgroup.WithContext(ctx)
	remakes.SetLimit(x.Cores)
	// The sample takes each group's first listed segment, and then one in so many.
	owed := map[string]float64{}
	for _, c := range x.captures {
		s := found[captureKey{c.Channel, c.Index}]
		x.Record.Write(segmentOf(c, s))
		if s == nil {
			continue
		}
		e := s.examination()
		if group := x.Plan.Channels[c.Channel].Group; len(s.listed) > 0 && x.Plan.Video.RemakeShare > 0 {
			if e.Remade = owed[group] <= 0; e.Remade {
				owed[group]++
			}
			owed[group] -= x.Plan.Video.RemakeShare
		}
		remakes.Go(func() (err error) {
			if e.Remade {
				e.Outputs, err = x.remake(ctx, &s.Statement)
			}
			x.Record.Write(e)
			return err
		})
	}
	return remakes.Wait()
}

func (x *examiner) slot(channel uint32, position proof.Position) *slot {
	at := place{channel, position}
	if x.slots[at] == nil {
		x.slots[at] = &slot{decided: record.Never, listed: map[uint8]proof.Hash{}, honest: map[job]proof.Hash{}}
	}
	return x.slots[at]
}

func (x *examiner) read() error {
	// A worker's file has a task, then the trailer of its source, and then its reply.
	tasks, ends := map[record.TaskKey]*record.Task{}, map[record.TaskKey]proof.Hash{}
	err := record.Read(x.Dir, func(event record.Event) {
		switch e := event.(type) {
		case *record.Capture:
			x.captures = append(x.captures, e)
		case *record.Source:
			channel, ok := scenario.ChannelIndex(e.Statement.Channel)
			if !ok || channel >= len(x.Plan.Channels) {
				return
			}
			e.Statement.Signed = proof.Signed{}
			if known := x.sources[e.Statement]; known == nil || e.At < known.At {
				x.sources[e.Statement] = &source{Source: e, channel: uint32(channel), slot: x.slot(uint32(channel), e.Statement.Position)}
			}
		case *record.Task:
			tasks[e.TaskKey] = e
		case *record.Trailer:
			for key := e.TaskKey; tasks[key] != nil && tasks[key].Assignment() == tasks[e.TaskKey].Assignment(); key.Serial++ {
				ends[key] = e.Source
			}
		case *record.Reply:
			if t := tasks[e.TaskKey]; t != nil && e.Quality == record.Right {
				honest, made := x.slot(t.Channel, t.Position).honest, job{ends[e.TaskKey], t.Rendition}
				honest[made] = cmp.Or(honest[made], e.Output)
			}
		case *record.Playlist:
			for _, entry := range e.Changes {
				s := x.slot(e.Channel, entry.Position)
				if s.decided = min(s.decided, e.Received); !entry.Gap {
					s.listed[e.Rendition] = entry.Hash
				}
			}
		}
	})
	slices.SortFunc(x.captures, func(a, b *record.Capture) int { return cmp.Compare(a.Due, b.Due) })
	return err
}

type captureKey struct {
	channel uint32
	index   uint64
}

// match returns the source of each capture: the first that was listed, or else the last. One that lacks its end gives way
// to a later one for its position, since a gateway closed it. Any other source has no Segment, so the audit objects if it was listed.
func (x *examiner) match() (map[captureKey]*source, error) {
	found := map[captureKey]*source{}
	for _, s := range slices.SortedFunc(maps.Values(x.sources), func(a, b *source) int { return cmp.Compare(a.At, b.At) }) {
		data, err := os.ReadFile(record.SourceFile(x.Dir, s.Statement.Hash))
		if errors.Is(err, fs.ErrNotExist) {
			continue // No worker got the bytes that the statement names.
		} else if err != nil {
			return nil, err
		}
		stream := footage.Stream{Clip: x.Clips[x.Plan.Channels[s.channel].Clip], Channel: int(s.channel)}
		if s.Match, err = stream.Match(data); err != nil {
			continue
		}
		if info, err := mpegts.Scan(data); err == nil && len(info.Audio.Units) > 0 {
			s.audio = proof.Sum(mpegts.Write(0, nil, info.Audio.Frames()))
		}
		key := captureKey{s.channel, s.Index}
		if old := found[key]; old == nil || len(old.listed) == 0 || old.Short && old.slot == s.slot {
			found[key] = s
		}
	}
	refuseEarlyPadding(found)
	return found, nil
}

// refuseEarlyPadding marks a source as altered if it ends in silence, and its broadcast goes on.
func refuseEarlyPadding(found map[captureKey]*source) {
	for key, s := range found {
		if next := found[captureKey{key.channel, key.index + 1}]; s.Padded && next != nil && next.Statement.Broadcast == s.Statement.Broadcast {
			s.Altered = cmp.Or(s.Altered, errors.New("its sound ends in silence that was not sent, and its broadcast goes on"))
		}
	}
}

func segmentOf(c *record.Capture, s *source) *record.Segment {
	e := &record.Segment{
		Channel: c.Channel, Index: c.Index, Outcome: record.Unknown, Error: c.Error,
		Due: c.Due, Began: c.Began, Sent: c.Sent, Answered: c.Due + undecided, Lag: c.Lag,
	}
	if s == nil {
		e.Source.DurationMs, e.Error = uint32(scenario.VideoPeriod.Milliseconds()), cmp.Or(e.Error, "no worker was sent the segment")
		return e
	}
	e.Placed, e.Source, e.Answered = true, s.Statement, min(e.Answered, s.decided)
	if s.Short {
		// It was cut before its last frame was due.
		e.Outcome, e.Sent, e.Error = record.Short, min(e.Sent, s.At), cmp.Or(e.Error, "the source lacks the segment's last frames")
	}
	return e
}

func (s *source) examination() *record.Examination {
	e := &record.Examination{Channel: s.channel, Position: s.Statement.Position, Source: s.Statement.Hash, IngestedBy: s.At, Audio: s.audio}
	if s.Altered != nil {
		e.Altered = s.Altered.Error()
	}
	for rendition := range proof.DefaultLadder() {
		e.Outputs = append(e.Outputs, record.Output{Hash: s.honest[job{e.Source, uint8(rendition)}]})
	}
	return e
}
