package e2e

import (
	"bytes"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/proof"
)

// Each panic is on a goroutine that net/http started, and would recover.
func TestAPanicInANodesOwnStateEndsItsProcess(t *testing.T) {
	t.Parallel()
	plant := func(file, function, condition string) mutant.Edit {
		return mutant.Edit{File: file, Old: function, New: function + "\nif " + condition + ` { panic("planted") };`}
	}
	broken := mutant.Build(t, "./cmd/tombola",
		plant("internal/raft/core/contents.go", "func (c *Core) Backup() []Saved {", "true"),
		plant("internal/gateway/scheduler/segment.go", "Submit(seg *Segment, in Input) {", `seg.request.Header.Channel == "submit"`),
		plant("internal/gateway/scheduler/reply.go", "id work.TaskID, out *Output) {", "true"),
		plant("internal/media/mpegts/reader.go", "Write(data []byte) (int, error) {", `string(data) == "bad"`),
	)
	// The third gateway is for second copies, without which the survivor of the first two would dispatch nothing.
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Customize: func(node *cluster.Node) { node.Binary = broken }})
	requireCrash := func(node *cluster.Node, function string) {
		t.Helper()
		eventually(t, node.Name+" to stop", func() bool { return !node.Running() })
		assert.Equal(t, crash.ExitCode, node.Process().State().ExitCode())
		assert.Regexp(t, `(?s)panic: [^\n]*planted.*`+function, node.LogTail(200))
	}

	// A parser's panic costs only the stream that caused it.
	response, err := http.Post(n.Gateways[0].URL()+"/live/"+n.createChannel("parse").StreamKey+"/0.ts", "", bytes.NewBufferString("bad"))
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Contains(t, n.Gateways[0].LogTail(100), "a parser panicked")

	for i, name := range []string{"submit", "deliver"} {
		b := n.broadcaster(name, n.Gateways[i])
		s := b.next()
		go b.sender.Send(t.Context(), &s.Source, s.data, time.Now()) //nolint:errcheck // Its gateway dies.
	}
	requireCrash(n.Gateways[0], `Scheduler\).Submit`)
	requireCrash(n.Gateways[1], `Scheduler\).Delivered`)

	background(t, exec.Command(binary, "ledger", "backup", filepath.Join(t.TempDir(), "backup"), "--dir", string(n.Folder)))
	requireCrash(n.Ledgers[0], `Core\).Backup`)
}

// A panic would end the gateway, so no request may reach one, with a stream key or without.
func TestNoRequestEndsAGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	g, b := n.Gateways[0], n.broadcaster("show", n.Gateways[0])
	require.NoError(t, b.push(b.next()).err)
	listed := n.viewer("show").await(g, "240p", 1)[0].uri
	other := n.broadcaster("other", g)
	keys := []string{"", "show.guess", other.account.StreamKey("other"), n.createChannel("upload").StreamKey}

	together([]uint64{1, 2, 3, 4}, func(seed uint64) bool {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(values ...string) string { return values[random.IntN(len(values))] }
		number := func() string {
			return pick("0", "0", "1", "2", "", "-1", "x", "4294967296", "9223372036854775807", "18446744073709551615", "99999999999999999999")
		}
		extreme := func(usual uint64) uint64 {
			return []uint64{usual, usual, usual, usual, 0, 1, math.MaxInt32, math.MaxInt64, math.MaxUint64}[random.IntN(9)]
		}
		for i := range 500 {
			body := clip.Segment(0)
			for range random.IntN(4) {
				body[random.IntN(1000)] = byte(random.Uint32())
			}
			source := proof.Source{
				Broadcast: extreme(1), Position: proof.Position(extreme(uint64(i / 50))),
				DurationMs: uint32(extreme(2000)), LeadIn: uint32(extreme(0)), Frames: uint32(extreme(60)),
			}
			other.sender.Sign(&source, body)
			if random.IntN(8) == 0 {
				source.Position++
			}
			file := pick("index.m3u8", "240p.m3u8", ".m3u8", number()+".proof", number()+".ts", "240p/"+number()+".ts", listed, listed, "", "%00", "..%2f")
			method, path := pick("GET", "GET", "GET", "HEAD", "OPTIONS", "POST"), pick("/hls/", "/hls/", "/watch/")+pick("show", "show", "upload", "", "%ff")+"/"+file
			switch random.IntN(6) {
			case 0:
				method, path = pick("PUT", "POST", "DELETE"), "/live/"+pick(keys...)+"/"+file
			case 1:
				method, path = "POST", pick(push.PathStart, push.PathEnd, push.PathClock)
				body = []byte(pick(`{"nonce":"AA=="}`, `{"broadcast":`+number()+`,"next":`+number()+`}`, "null", ""))
			case 2:
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				_, _ = other.sender.Send(ctx, &source, body, time.Now())
				cancel()
				continue
			case 3:
				method, path = "POST", push.PathSegment
				if rand.N(2) == 0 {
					body = push.AppendRecord(nil, &push.Trailer{Source: source, AgeMs: rand.Uint32()}, body)
				}
			default:
				body = nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			request, err := http.NewRequestWithContext(ctx, method, g.URL()+path+pick("", "?_HLS_msn="+number(), "?_HLS_part="+number(), "?%"), bytes.NewReader(body))
			if assert.NoError(t, err) {
				request.Header = http.Header{
					"Authorization": {"Bearer " + pick(keys...)}, "Range": {pick("", "bytes="+number()+"-"+number())},
					"Accept": {pick("", "multipart/mixed")}, "Accept-Encoding": {pick("", "gzip", "gzip;q=")}, "If-None-Match": {pick("", "*", `"`)},
					push.HeaderOverdue: {pick("", number())}, push.HeaderClock: {"x:" + number()},
				}
				if response, err := http.DefaultClient.Do(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}
			cancel()
		}
		return true
	})
	for _, node := range n.Nodes() {
		require.True(t, node.Running(), node.Name)
		require.NotContains(t, node.LogTail(math.MaxInt32), "panic", node.Name)
	}
	n.viewer("show").confirm(b.answers()...)
}
