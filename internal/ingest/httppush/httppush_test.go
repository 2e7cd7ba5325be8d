package httppush_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
)

// A gateway is the handler, around a pipeline that lists whatever comes whole.
type gateway struct {
	ingesttest.Lenient
	url    string
	memory *budget.Budget
	clock  push.Reading
	listed chan ingest.Whole
	// submitted counts the segments that have reached it. Each changes its channel's terms.
	submitted atomic.Int64
}

func (g *gateway) KeepTerms(string) string { return fmt.Sprint("key-", g.submitted.Load()) }

func (*gateway) KeepSource(context.Context, ingest.KeptSource) error { return errors.ErrUnsupported }

func (*gateway) Start(context.Context, ingest.Start) (playview.Broadcast, error) {
	return playview.Broadcast{}, errors.ErrUnsupported
}

func (*gateway) End(context.Context, string, uint64, proof.Position) error {
	return errors.ErrUnsupported
}

func (*gateway) Authorize(_ context.Context, r ingest.Request) (string, error) {
	return ingest.ChannelOf(r.StreamKey), nil
}

func (g *gateway) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if g.submitted.Add(1); s.Header.Position == unfunded {
		return ingest.Result{}, ingest.ErrNoFunds
	}
	whole, err := s.Await(ctx)
	if err == nil {
		g.listed <- whole
	}
	return ingest.Result{}, err
}

const unfunded = 13

func newGateway(t testing.TB) *gateway {
	g := &gateway{memory: budget.New(8 << 20), listed: make(chan ingest.Whole, 1)}
	intake := ingest.NewServerWithin(g, g.memory)
	intake.Keeper = g
	server := httptest.NewServer(httppush.New(intake, g))
	t.Cleanup(server.Close)
	g.url = server.URL
	_, header, _ := g.post(t, push.PathClock, nil)
	g.clock, _ = push.ParseReading(header.Get(push.HeaderClock))
	return g
}

func (g *gateway) post(t testing.TB, path string, body io.Reader) (status int, header http.Header, text string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.url+path, body)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer show.secret")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	all, _ := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, string(all)
}

var named = proof.Header{Channel: "show", Position: 7, Time: 1, FrameRate: 30_000, NominalMs: 2000}

func head(h proof.Header) []byte { return push.AppendRecord(nil, &push.Header{Header: h}, nil) }

func chunk(frames, ms uint32, media string) []byte {
	return push.AppendRecord(nil, &push.Chunk{Frames: frames, Ms: ms}, []byte(media))
}

func (g *gateway) trailer(media string, change func(*push.Trailer)) []byte {
	t := &push.Trailer{Source: named.Source(proof.Hash{}, &proof.Source{Frames: 60, DurationMs: 2000}), Ingested: g.clock}
	if change != nil {
		change(t)
	}
	return push.AppendRecord(nil, t, []byte(media))
}

// stating returns a record without its media, which it says has that length.
func stating(record []byte, length uint32) []byte {
	return slices.Concat(record[:3], []byte{byte(length >> 24), byte(length >> 16), byte(length >> 8), byte(length)}, record[7:])
}

func TestEveryFormGivesTheSameSource(t *testing.T) {
	tier.System(t)
	g := newGateway(t)
	source := named.Source(proof.Hash{}, &proof.Source{Frames: 60, DurationMs: 2000})
	aged := func(t *push.Trailer) { t.AgeMs = 3000 }
	for name, body := range map[string][]byte{
		"chunks": slices.Concat(head(named), chunk(1, 33, "a"), chunk(2, 66, ""), chunk(9, 300, "bc"), g.trailer("d", aged)),
		"resent": slices.Concat(head(named), g.trailer("abcd", aged)),
		"whole":  g.trailer("abcd", aged),
	} {
		status, header, text := g.post(t, push.PathSegment, bytes.NewReader(body))
		require.Equal(t, http.StatusNoContent, status, "%s: %s", name, text)
		assert.EqualValues(t, push.Listed, header.Get(push.HeaderOutcome))
		got := <-g.listed
		assert.Equal(t, source, got.Source, name)
		assert.Equal(t, "abcd", string(got.Data), name)
		assert.GreaterOrEqual(t, time.Since(got.Ingested), 3*time.Second, name)
	}
}

func TestASenderIsNotGivenTheTermsOfAKeyThatReplacedItsOwnMeanwhile(t *testing.T) {
	g := newGateway(t)
	status, header, text := g.post(t, push.PathSegment, bytes.NewReader(g.trailer("abcd", nil)))
	require.Equal(t, http.StatusNoContent, status, text)
	require.Equal(t, "key-0", header.Get(push.HeaderKeep))
}

func TestABadBodyIsRefusedByName(t *testing.T) {
	g := newGateway(t)
	begun, other := slices.Concat(head(named), chunk(5, 166, "a")), named
	other.Channel = "other"
	for _, c := range []struct {
		refusal, words string
		records        [][]byte
	}{
		{"malformed", "not a record", [][]byte{[]byte("Gplain MPEG-TS")}},
		{"malformed", "not a record", [][]byte{stating(head(named), 1)}},
		{"malformed", "send its header first", [][]byte{chunk(1, 33, "a")}},
		{"malformed", "second header", [][]byte{begun, head(named)}},
		{"malformed", "no media", [][]byte{head(named), chunk(1, 33, "")}},
		{"malformed", "never fall", [][]byte{begun, chunk(4, 200, "b")}},
		{"malformed", "never fall", [][]byte{begun, chunk(6, 100, "b")}},
		{"malformed", "at most 2499 ms", [][]byte{begun, chunk(6, 2500, "b")}},
		{"malformed", "33 chunks in 166 ms", [][]byte{begun, bytes.Repeat(chunk(5, 166, "b"), 100)}},
		{"malformed", "does not agree", [][]byte{begun, g.trailer("", func(t *push.Trailer) { t.Source.Channel = "other" })}},
		{"malformed", "does not agree", [][]byte{begun, g.trailer("", func(t *push.Trailer) { t.Source.Position++ })}},
		{"malformed", "fewer frames", [][]byte{begun, g.trailer("", func(t *push.Trailer) { t.Source.Frames = 4 })}},
		{"unauthorized", `"other"`, [][]byte{head(other)}},
		{"too-large", "32 MiB", [][]byte{begun, stating(chunk(6, 200, ""), proof.MaxSourceBytes)}},
		{"unavailable", "memory is full", [][]byte{begun, stating(chunk(6, 200, ""), 16<<20)}},
		{"unavailable", "did not arrive", [][]byte{begun}},
		{"unavailable", "did not arrive", [][]byte{begun, stating(g.trailer("", nil), 1)}},
		{"unavailable", "how long the request waited", [][]byte{begun, g.trailer("", func(t *push.Trailer) { t.Ingested.Run = "earlier" })}},
	} {
		_, header, text := g.post(t, push.PathSegment, bytes.NewReader(slices.Concat(c.records...)))
		assert.Equal(t, c.refusal, header.Get(push.HeaderRefusal), text)
		assert.Contains(t, text, c.words)
		assert.Empty(t, g.listed)
		assert.Zero(t, g.memory.Used())
	}
}

func TestAStatedSizeHoldsNoMemory(t *testing.T) {
	tier.System(t)
	g := newGateway(t)
	body, sending := io.Pipe()
	go func() {
		defer sending.Close()
		_, _ = sending.Write(slices.Concat(push.AppendRecord(nil, &push.Header{Header: named, ExpectedBytes: 2 << 20}, nil), stating(chunk(1, 33, "a"), 1<<20)))
		assert.Eventually(t, func() bool { return g.memory.Used() > 0 }, 10*time.Second, time.Millisecond)
		assert.LessOrEqual(t, g.memory.Used(), 4<<10)
	}()
	g.post(t, push.PathSegment, body)
}

func TestAClientThatIgnoresInterimRepliesIsRefusedBeforeItsBodyEnds(t *testing.T) {
	tier.System(t)
	g, poor := newGateway(t), named
	poor.Position = unfunded
	rest, sending := io.Pipe()
	defer sending.Close()
	began := time.Now()
	status, _, _ := g.post(t, push.PathSegment, io.MultiReader(bytes.NewReader(slices.Concat(head(poor), chunk(1, 33, "a"))), rest))
	assert.Equal(t, http.StatusPaymentRequired, status)
	assert.Less(t, time.Since(began), 9*time.Second, "it did not wait for the body's own timeout")
}

func FuzzBody(f *testing.F) {
	g := newGateway(f)
	f.Add(slices.Concat(head(named), chunk(1, 33, "a"), g.trailer("d", nil)))
	f.Add(g.trailer("abcd", nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		status, header, _ := g.post(t, push.PathSegment, bytes.NewReader(body))
		if status == http.StatusNoContent {
			require.Equal(t, "show", (<-g.listed).Source.Channel)
		} else {
			require.NotEmpty(t, header.Get(push.HeaderRefusal))
		}
		require.Zero(t, g.memory.Used())
	})
}
