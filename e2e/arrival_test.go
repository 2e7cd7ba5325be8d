package e2e

import (
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	media "github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// An arrival is a segment that a test sends frame by frame.
type arrival struct {
	*segment
	b      *broadcaster
	stream *media.Stream
	began  time.Time
	// nominalMs is the length that its header gives.
	nominalMs uint32
	// frames and bytes are how much has been written.
	frames uint32
	bytes  int
}

// arriving cuts the next segment, and writes its first frame.
func (b *broadcaster) arriving(bytes int) *arrival {
	return (&arrival{segment: b.cut(filler.Source(rand.Uint64(), 0, bytes, 2000)), b: b}).again()
}

// again begins the same segment afresh.
func (a *arrival) again() *arrival {
	a = &arrival{segment: a.segment, b: a.b, stream: media.New(a.DurationMs, 0), began: time.Now(), nominalMs: a.DurationMs}
	a.writeFrame()
	return a
}

func (a *arrival) ms() uint32 { return a.frames * a.DurationMs / a.Frames }

func (a *arrival) writeFrame() {
	from := a.bytes
	a.frames, a.bytes = a.frames+1, filler.FrameEnd(a.data, from)
	a.stream.Append(a.data[from:a.bytes], a.frames, a.ms())
}

// writeUntil writes frames in real time, or at once if it is behind, until they cover ms or only the last is left.
func (a *arrival) writeUntil(ms uint32) {
	for a.ms() < ms && a.frames+1 < a.Frames {
		time.Sleep(time.Until(a.began.Add(time.Duration(a.ms()) * time.Millisecond)))
		a.writeFrame()
	}
}

// finish writes the rest, and the trailer.
func (a *arrival) finish() {
	a.writeUntil(a.DurationMs)
	a.stream.End(a.data[a.bytes:], media.Trailer{Source: a.Source, Ingested: time.Now()})
}

// sendBy begins to push the segment, and returns where its answer will come.
func (a *arrival) sendBy(sender *pushclient.Sender) <-chan *segment {
	answer, s := make(chan *segment, 1), *a.segment
	header := s.Header()
	header.NominalMs = a.nominalMs
	go func() {
		s.ingested = time.Now()
		s.outcome, s.err = sender.Stream(a.b.n.t.Context(), header, a.stream, nil)
		answer <- &s
	}()
	return answer
}

// streamedBytes gives each frame of an arrival some output in every rendition.
const streamedBytes = 64 << 10

func (n *network) requireListed(answer *segment) *proof.Proof {
	n.t.Helper()
	require.Equal(n.t, push.Listed, answer.outcome, "%s", answer)
	return n.viewer(answer.Channel).confirm(answer)[answer.Position]
}
