package e2e

import (
	"bytes"
	"context"
	endian "encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"
	srt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

const greedMemoryMB = 256

// A greed is a gateway with little memory, one ordinary channel on air, and sixteen more whose keys are in careless hands.
type greed struct {
	*network
	gateway  *cluster.Node
	ordinary *broadcaster
	keys     []string
	// publishers has a broadcast of its own for each key.
	publishers map[string]*broadcaster
	// body is 60 MiB of MPEG-TS.
	body []byte
}

// Each way runs once for each of its clients, and again whenever that returns, until ctx ends.
var greedyWays = []struct {
	name    string
	clients int
	run     func(g *greed, ctx context.Context, key string)
}{
	{"uploads", 32, func(g *greed, ctx context.Context, key string) { g.upload(ctx, key, bytes.NewReader(g.body)) }},
	{"chunked uploads", 32, func(g *greed, ctx context.Context, key string) {
		g.upload(ctx, key, io.MultiReader(bytes.NewReader(g.body), stalled{ctx}))
	}},
	{"pushes that stall", 64, func(g *greed, ctx context.Context, key string) { g.push(ctx, key, 20<<20, 20<<20-1) }},
	{"pushes that only claim a length", 512, func(g *greed, ctx context.Context, key string) { g.push(ctx, key, 8<<20, 1) }},
	{"streams that stall", 32, (*greed).stream},
	{"RTMP", 32, (*greed).rtmp},
	{"SRT", 16, (*greed).srt},
	{"abandoned reloads", 500, (*greed).reload},
	{"long headers", 1500, (*greed).headers},
	{"segments that are listed and never read", 16, (*greed).hoard},
}

func TestGreedyClientsLeaveMemoryBoundedAndOthersOnAir(t *testing.T) {
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Gateway {
			node.Settings["memory_mb"], node.Settings["window"] = greedMemoryMB, "8s"
		}
	}})
	g := &greed{network: n, gateway: n.Gateways[0], ordinary: n.broadcaster("ordinary", n.Gateways[0])}
	account := &cluster.Account{Name: "greedy", Deposit: plenty}
	for i := range 16 {
		account.Channels = append(account.Channels, cluster.Channel{Name: fmt.Sprint("greedy-", i)})
	}
	require.NoError(t, n.AddAccounts(bounded(t), account))
	for _, c := range account.Channels {
		g.keys = append(g.keys, account.StreamKey(c.Name))
	}
	g.body, _ = filler.Source(1, 0, 60<<20, 2000)
	g.publishers = map[string]*broadcaster{}
	for i, key := range g.keys {
		g.publishers[key] = n.broadcaster(fmt.Sprint("streaming-", i), g.gateway)
	}
	idle := n.broadcaster("idle", g.gateway)
	idle.push(idle.next())
	g.pushOrdinary()

	for _, way := range greedyWays {
		t.Run(way.name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			var tries atomic.Int64
			for i := range way.clients {
				clients.Go(func() {
					for pause := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-pause {
						tries.Add(1)
						way.run(g, ctx, g.keys[i%len(g.keys)])
					}
				})
			}
			var most float64
			var slowest time.Duration
			for range 2 {
				time.Sleep(2 * time.Second)
				most = max(most, g.goroutines())
				s := g.pushOrdinary()
				slowest = max(slowest, time.Since(s.ingested))
				require.Equal(t, push.Listed, s.outcome, s)
			}
			t.Logf("%d tries; peak %d MB; %.0f goroutines; slowest ordinary segment %s", tries.Load(), g.peakMB(), most, slowest)
			require.LessOrEqual(t, g.peakMB(), greedMemoryMB*5/4)
			require.Less(t, most, 5000.0, "requests outlive their connections")
		})
	}
}

func (g *greed) pushOrdinary() *segment {
	return g.ordinary.push(g.ordinary.cut(filler.Source(rand.Uint64(), 0, 1500<<10, 2000)))
}

// peakMB returns the most that the gateway has had resident.
func (g *greed) peakMB() int { return peakMB(g.t, g.gateway.Process().PID()) }

func peakMB(t *testing.T, pid int) int {
	status := contents(t, fmt.Sprintf("/proc/%d/status", pid))
	kb, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	return kb >> 10
}

func (g *greed) goroutines() float64 {
	_, metrics := httpGet(g.t, g.gateway.OpsURL()+"/metrics")
	count, _ := strconv.ParseFloat(string(regexp.MustCompile(`\ngo_goroutines (\S+)`).FindSubmatch(metrics)[1]), 64)
	return count
}

// stalled is a body that never ends.
type stalled struct{ ctx context.Context }

func (s stalled) Read([]byte) (int, error) { <-s.ctx.Done(); return 0, os.ErrDeadlineExceeded }

func (g *greed) upload(ctx context.Context, key string, body io.Reader) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprintf("%s/live/%s/%d.ts", g.gateway.URL(), key, rand.IntN(2)), body)
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
	}
}

// send writes to the HTTP port from another origin than the ordinary channel's, and reads until it is closed or ctx ends.
func (g *greed) send(ctx context.Context, parts ...[]byte) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(2+rand.IntN(64)))}}
	conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(g.gateway.URL(), "http://"))
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := new(net.Buffers(parts)).WriteTo(conn); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

func (g *greed) push(ctx context.Context, key string, length, sent int) {
	channel, _, _ := strings.Cut(key, ".")
	record := push.AppendRecord(nil, &push.Trailer{Source: proof.Source{Channel: channel}}, nil)
	endian.BigEndian.PutUint32(record[3:], uint32(length)) // The length of its media.
	g.send(ctx, fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		push.PathSegment, key, len(record)+length, record), g.body[:sent])
}

// stream sends a signed header and about 18 MiB of frames at once, and no trailer.
func (g *greed) stream(ctx context.Context, key string) {
	b := g.publishers[key]
	a := &arrival{segment: b.next(), b: b}
	a.data = g.body
	a = a.again()
	a.began = a.began.Add(-2 * time.Second)
	a.writeUntil(600)
	_, _ = b.sender.Stream(ctx, a.Header(), a.stream, nil)
}

// hoard uploads 6 MiB segments flat out, and asks for their renditions without reading them.
func (g *greed) hoard(ctx context.Context, key string) {
	body, _ := filler.Source(rand.Uint64(), 0, 6<<20, 2000)
	g.upload(ctx, key, bytes.NewReader(body))
	channel, _, _ := strings.Cut(key, ".")
	for _, profile := range proof.DefaultLadder() {
		if _, entries := parseEntries(profile.Name, g.playlist(ctx, channel, profile.Name)); len(entries) > 0 && !entries[len(entries)-1].gap {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(g.gateway.URL(), "http://"))
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			// The kernel takes a few MB of answers, so only a later one stays in the gateway's memory.
			request := fmt.Sprintf("GET /hls/%s/%s HTTP/1.1\r\nHost: gateway\r\n\r\n", channel, entries[len(entries)-1].uri)
			_, _ = io.WriteString(conn, strings.Repeat(request, 20))
		}
	}
}

func (g *greed) playlist(ctx context.Context, channel, rendition string) string {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, beside(g.gateway.PlaylistURL(channel), rendition+".m3u8"), nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return string(text)
	}
	return ""
}

func (g *greed) reload(ctx context.Context, _ string) {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	g.send(ctx, []byte("GET /hls/idle/720p.m3u8?_HLS_msn=1 HTTP/1.1\r\nHost: gateway\r\n\r\n"))
}

// headers sends a request's head that has 2,500 short lines and no end.
func (g *greed) headers(ctx context.Context, _ string) {
	head := []byte("GET /hls/idle/720p.m3u8 HTTP/1.1\r\n")
	for i := range 2500 {
		head = fmt.Appendf(head, "%x:\r\n", i)
	}
	g.send(ctx, head)
}

// rtmp sends 27 MiB of video that never makes a segment.
func (g *greed) rtmp(ctx context.Context, key string) {
	address, _ := url.Parse(g.gateway.RTMPURL(key))
	client := gortmplib.Client{URL: address, Publish: true}
	if client.Initialize(ctx) != nil {
		return
	}
	defer client.Close()
	defer context.AfterFunc(ctx, client.Close)()
	var units []byte
	reader := mpegts.Reader{OnFrame: func(_ mpegts.Codec, f mpegts.Frame) error {
		for _, unit := range bytes.Split(f.Data, []byte{0, 0, 0, 1})[1:] {
			units = append(append(units, byte(len(unit)>>24), byte(len(unit)>>16), byte(len(unit)>>8), byte(len(unit))), unit...)
		}
		return io.EOF
	}}
	_, _ = reader.Write(g.body)
	for i := range 27 {
		frame := message.Video{
			ChunkStreamID: 6, MessageStreamID: 1 << 24, Codec: message.CodecH264, IsKeyFrame: true, Type: message.VideoTypeAU,
			DTS: time.Duration(i) * time.Millisecond, AU: units,
		}
		if client.Write(&frame) != nil {
			return
		}
	}
	_, _ = io.Copy(io.Discard, client.NetConn())
}

// srt asks the gateway to keep each packet for a minute.
func (g *greed) srt(ctx context.Context, key string) {
	config := srt.DefaultConfig()
	address, _ := config.UnmarshalURL(g.gateway.SRTURL(key))
	config.PeerLatency = time.Minute
	conn, err := srt.Dial("srt", address, config)
	if err != nil {
		return
	}
	defer conn.Close()
	for rest := g.body; ctx.Err() == nil && len(rest) > 0 && err == nil; time.Sleep(5 * time.Millisecond) {
		var n int
		n, err = conn.Write(rest[:min(len(rest), 20*1316)])
		rest = rest[n:]
	}
}
