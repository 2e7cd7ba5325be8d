package load

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

var (
	nodeCount = flag.Int("nodes", 5, "ledger nodes")
	groups    = flag.Int("groups", 4, "playlist groups")
	gateways  = flag.Int("gateways", 10, "gateways")
	channels  = flag.Int("channels", 6000, "channels")
	viewers   = flag.Int("viewers", 0, "viewers, who read at another gateway each time")
	scatter   = flag.Bool("scatter", false, "move each channel's blocking reader to another gateway after every segment, as late segments do")
	workers   = flag.Int("workers", 0, "workers; with any, gateways and workers also call the money group")
	nodeCores = flag.Int("cores", 0, "each node's GOMAXPROCS")
	period    = flag.Duration("period", 2*time.Second, "time between a channel's segments; a longer one keeps the state and lowers the rate")
	work      = flag.Duration("work", 100*time.Millisecond, "time from a segment's end to its decision")
	whole     = flag.Bool("whole", false, "open each segment at its end, as for one that comes whole, and take no lease")
	inParts   = flag.Int("low-latency", 0, "how many of the channels commit six parts of each segment, and have a reader that waits for each")
	profiles  = flag.String("profiles", "", "a folder for the nodes' profiles")
)

const (
	// kept is how many entries a channel has with the default window, listed or not.
	kept = 16
	// popular is how many channels have a viewer at nearly every gateway.
	popular = 20
)

type samples struct {
	mu  sync.Mutex
	all []time.Duration
}

func (s *samples) since(t time.Time) {
	d := time.Since(t)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, d)
}

func (s *samples) take() []time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := s.all
	s.all = nil
	return all
}

// A traffic is the gateways' side.
type traffic struct {
	ctx     context.Context
	clients []*playlink.Client
	began   time.Time
	// late is the generator's own delay, which the others include.
	late, opens, seen, reads, registered, parts samples
	failed                                      atomic.Int64
}

func (t *traffic) ok(err error) bool {
	if err != nil && t.ctx.Err() == nil {
		t.failed.Add(1)
	}
	return err == nil
}

func listing() playview.Listing {
	l := playview.Listing{Holders: [2]string{"gateway-17", "gateway-42"}}
	for _, p := range proof.DefaultLadder() {
		r := playview.Rendition{Name: p.Name, Bytes: 1880, Height: p.Height, Codecs: "avc1.64001f,mp4a.40.2"}
		rand.Read(r.Hash[:])
		l.Renditions = append(l.Renditions, r)
	}
	return l
}

// channel sends segments through one gateway, and follows them with blocking reads at another.
func (t *traffic) channel(i int) {
	name, home, viewer := fmt.Sprint("channel-", i), t.clients[i%len(t.clients)], t.clients[i/7%len(t.clients)]
	first := t.began.Add(*period * time.Duration(i) / time.Duration(*channels))
	due := func(p proof.Position) time.Time { return first.Add(time.Duration(p+1) * *period) }
	time.Sleep(time.Until(first))
	for t.ctx.Err() == nil {
		if _, err := home.Start(t.ctx, name, playlink.Start{Nonce: [16]byte{}, Ladder: proof.DefaultLadder()}); t.ok(err) {
			break
		}
		time.Sleep(*work)
	}
	go func() {
		for p := proof.Position(0); t.ctx.Err() == nil; p++ {
			if *scatter {
				viewer = t.clients[mathrand.IntN(len(t.clients))]
			}
			if i < *inParts {
				t.readParts(viewer, name, p, due(p))
			}
			if _, err := viewer.Read(t.ctx, name, &p); t.ok(err) {
				t.seen.since(due(p).Add(*work))
			} else {
				time.Sleep(time.Until(due(p + 1)))
			}
		}
	}()
	l := listing()
	for p := proof.Position(0); t.ctx.Err() == nil; p++ {
		src := &proof.Source{Channel: name, Broadcast: 1, Position: p, Hash: l.Renditions[0].Hash, DurationMs: 2000}
		claim := home.Claim(t.ctx, new(src.Header()), due(p), nil)
		if !*whole {
			// The segment before it is still to be decided.
			go func() {
				began := time.Now()
				if _, err := claim.Take(t.ctx); t.ok(err) {
					t.opens.since(began)
				}
				if i < *inParts {
					t.addParts(claim, due(p), l)
				}
			}()
		}
		time.Sleep(time.Until(due(p)))
		t.late.since(due(p))
		go t.finish(home, claim, src, due(p), l)
	}
}

// finish decides a segment that has just ended.
func (t *traffic) finish(home *playlink.Client, claim *playlink.Claim, src *proof.Source, ended time.Time, l playview.Listing) {
	defer claim.Close()
	if claim.End(&segment.Trailer{Source: *src, Ingested: ended}, false); *whole {
		if _, err := claim.Take(t.ctx); !t.ok(err) {
			return
		}
		t.opens.since(ended)
	}
	time.Sleep(*work)
	offer := playlink.Offer{Listing: l, Until: home.Clock(src.Channel).Add(kept**period - playview.Afterlife), PartsSeen: len(claim.Committed().Parts)}
	for index := offer.PartsSeen; index > 0 && index < segmentParts; index++ {
		offer.Parts = append(offer.Parts, partOf(l, index))
	}
	_, err := claim.Decide(t.ctx, offer)
	t.ok(err)
}

// view reloads a playlist and fetches a segment once a period. Each is a read at some gateway.
func (t *traffic) view(channel uint64) {
	name := fmt.Sprint("channel-", channel)
	time.Sleep(*period + mathrand.N(*period))
	pace.Repeat(t.ctx, *period, func() {
		// Other viewers keep a popular channel's page current, so that a fetch needs no read.
		for range 1 + min(channel/popular, 1) {
			began := time.Now()
			if _, err := t.clients[mathrand.IntN(len(t.clients))].Read(t.ctx, name, nil); t.ok(err) {
				t.reads.since(began)
			}
		}
	})
}

// BenchmarkLedger reports the wait for a lease or an open, the wait that the commits and the read add to a
// segment ("seen"), and what a node spends. An iteration is one second; run it with -benchtime 30x.
func BenchmarkLedger(b *testing.B) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	secret, network, nodes := startNodes(b, *nodeCount, *groups)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	t := &traffic{ctx: ctx}
	for range *gateways {
		client := playlink.NewClient(network, identity.Issue(secret.Signer, proof.RoleGateway, "gateway"))
		go func() { _ = client.Run(ctx) }()
		t.clients = append(t.clients, client)
	}
	for _, client := range t.clients {
		require.Eventually(b, client.Ready, time.Minute, 10*time.Millisecond)
	}
	if *workers > 0 {
		t.startMoney(b, secret, network)
	}
	t.began = time.Now()
	taste := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 1)), 1.2, 1, uint64(*channels-1))
	for range *viewers {
		go t.view(taste.Uint64())
	}
	for i := range *channels {
		go t.channel(i)
	}
	time.Sleep(kept * *period)
	// All gateways share this heap, and to collect it takes the nodes' cores for a quarter of a second.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	time.Sleep(*period)

	waits := map[string]*samples{"late": &t.late, "open": &t.opens, "seen": &t.seen, "read": &t.reads, "lodge": &t.registered, "part": &t.parts}
	for _, s := range waits {
		s.take()
	}
	t.failed.Store(0)
	before, packets := scrape(b, nodes), packetsSent(b)
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if *profiles != "" {
		for i, n := range nodes {
			for file, kind := range map[string]string{"cpu": "profile?seconds=10", "heap": "heap"} {
				profiling.Go(func() {
					if err := n.saveProfile(kind, filepath.Join(*profiles, fmt.Sprint(file, i))); err != nil {
						b.Error(err)
					}
				})
			}
		}
	}
	for b.Loop() {
		time.Sleep(time.Second)
	}
	after := scrape(b, nodes)
	b.ReportMetric((packetsSent(b)-packets)/b.Elapsed().Seconds(), "packets/s")
	var elections, busiest float64
	for name := range after {
		if strings.HasPrefix(name, "tombola_replica_term") {
			elections += after[name] - before[name]
		} else if strings.HasPrefix(name, ownCPU) {
			busiest = max(busiest, after[name]-before[name])
		}
	}
	b.ReportMetric(elections, "elections")
	b.ReportMetric(busiest/b.Elapsed().Seconds(), "busiest-cores")
	b.ReportMetric(after["process_resident_memory_bytes"]/1e6, "rss-MB")
	for unit, name := range map[string]string{
		"cores": "process_cpu_seconds_total", "commands/s": "tombola_playlist_commands_total",
		"entries/s": "tombola_playlist_commit_seconds_count", "syncs/s": "tombola_replica_sync_seconds_count",
	} {
		b.ReportMetric((after[name]-before[name])/b.Elapsed().Seconds(), unit)
	}
	for unit, name := range map[string]string{
		`commits>16ms-%`: `tombola_playlist_commit_seconds_bucket{le="0.016"}`, `commits>64ms-%`: `tombola_playlist_commit_seconds_bucket{le="0.064"}`,
		`syncs>16ms-%`: `tombola_replica_sync_seconds_bucket{le="0.016"}`,
	} {
		family, _, _ := strings.Cut(name, "_bucket")
		b.ReportMetric(100-100*(after[name]-before[name])/(after[family+"_count"]-before[family+"_count"]), unit)
	}
	b.ReportMetric(float64(t.failed.Load()), "failed")
	for name, s := range waits {
		all := s.take()
		if len(all) == 0 {
			continue
		}
		slices.Sort(all)
		for quantile, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999} {
			b.ReportMetric(all[int(share*float64(len(all)))].Seconds()*1000, name+"-"+quantile+"-ms")
		}
	}
}
