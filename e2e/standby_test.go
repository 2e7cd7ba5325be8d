package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

var failoverRounds = flag.Int("failover-rounds", 0, "how often TestFailoverTimes tries each fault")

// startWithIngests starts a network with ingest processes.
func startWithIngests(t *testing.T, spec cluster.Spec) *network {
	n := startNetwork(t, spec)
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	return n
}

func hostOfURL(t *testing.T, address string) string {
	parsed, err := url.Parse(address)
	require.NoError(t, err)
	return parsed.Host
}

// sendTo starts an ffmpeg that sends a small picture to an RTMP or SRT URL until it is stopped.
func sendTo(t *testing.T, url string) *cluster.Process {
	source := samples.Encode(t, "loop.mp4", "-f lavfi -i testsrc2="+smallPicture+" "+withSound+" -t 8 -c:v libx264 -preset veryfast -g 30 -sc_threshold 0 -bf 0 -pix_fmt yuv420p")
	format := "flv"
	if strings.HasPrefix(url, "srt:") {
		format = "mpegts"
	}
	return background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", source, "-c", "copy", "-f", format, url))
}

// awaitEncoders waits until the channel's health lists exactly these, as in "backup srt standby" or "primary rtmp on air".
func (n *network) awaitEncoders(c channel, want ...string) (health manage.Health) {
	n.t.Helper()
	slices.Sort(want)
	eventually(n.t, fmt.Sprint("the encoders of ", c.Name, " to be ", want), func() bool {
		health = manage.Health{}
		n.tombola("channel", "health", c.Name, "--json").into(&health)
		var got []string
		for _, e := range health.Encoders {
			got = append(got, e.Role+" "+e.Protocol+map[bool]string{true: " on air", false: " standby"}[e.OnAir])
		}
		slices.Sort(got)
		return slices.Equal(want, got)
	})
	return health
}

func TestPlayersPlayThroughTheSwitchToABackupAndBack(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Workers, spec.Ingests = 1, 2, 2
	n := startWithIngests(t, spec)
	c, players := n.createChannel("match", "--ladder", "240p:240:400"), openStockPlayers(t)
	primary := playFilm(t, 0, 75, "-f", "flv", n.Ingests[0].RTMPURL(c.StreamKey))
	require.Equal(t, "primary", h.await("broadcast.started/match/1")["encoder"])
	awaitSegments(t, c, 3)
	players.watch(c)
	players.reach(1)
	playFilm(t, 10, 65, "-f", "mpegts", n.Ingests[1].BackupSRTURL(c.StreamKey))
	n.awaitEncoders(c, "primary rtmp on air", "backup srt standby")

	primary.Signal(syscall.SIGSTOP)
	require.Equal(t, "backup", h.await("broadcast.resumed/match/2")["encoder"])
	primary.Signal(syscall.SIGCONT)
	n.awaitEncoders(c, "primary rtmp standby", "backup srt on air")
	assert.Regexp(t, `On air +backup encoder, by SRT from 127\.`, n.tombola("channel", "health", c.Name).ok())
	players.reach(20)

	require.Equal(t, "primary", h.await("broadcast.resumed/match/3")["encoder"])
	n.awaitEncoders(c, "primary rtmp on air", "backup srt standby")
	entries, err := n.viewer(c.Name).read(n.Gateways[0], "240p")
	require.NoError(t, err)
	assert.False(t, slices.ContainsFunc(entries, func(e entry) bool { return e.gap }), "%v", entries)
	players.reach(2*len(entries) + 2)
	n.tombola("verify", c.PlaylistURL).ok()
}

func TestAnEncoderThatRedialsIsHeldAndOrdersDropIt(t *testing.T) {
	t.Parallel()
	n := startWithIngests(t, cluster.Spec{Ledgers: 1, Workers: 2, Ingests: 2})
	for _, order := range []string{"rotate-key", "end", "suspend"} {
		var urls manage.Channel
		n.tombola("channel", "create", order, "--ladder", "240p:240:400", "--json").into(&urls)
		c := channel{Name: order, StreamKey: urls.StreamKey}
		require.NotEqual(t, hostOfURL(t, urls.RTMP), hostOfURL(t, urls.BackupRTMP))
		first := sendTo(t, urls.RTMP)
		n.awaitEncoders(c, "primary rtmp on air")
		encoders := []*cluster.Process{sendTo(t, n.Gateways[1].SRTURL(c.StreamKey))}
		eventually(t, "the first to be dropped", func() bool { return first.State() != nil })
		encoders = append(encoders, sendTo(t, n.Gateways[0].RTMPURL(c.StreamKey)), sendTo(t, urls.BackupRTMP), sendTo(t, urls.BackupEncryptedSRT))
		health := n.awaitEncoders(c, "primary srt on air", "primary rtmp standby", "backup rtmp standby", "backup srt standby")
		require.EqualValues(t, 2, health.Broadcast)

		n.tombola("channel", order, c.Name).ok()
		for _, e := range encoders {
			eventually(t, "every encoder to be dropped by "+order, func() bool { return e.State() != nil })
		}
		assert.EqualValues(t, 2, n.awaitEncoders(c).Broadcast)
	}
}

func TestTwoPublishersDoNotFlap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	c := n.createChannel("sealed", "--ladder", "240p:240:400", "--publisher-only")
	n.tombola("channel", "end", c.Name).ok() // An order from before they came is not meant for them.
	_, first := n.listeningPublisher(c)
	_, second := n.listeningPublisher(c)
	replaced := sendTo(t, first)
	n.awaitEncoders(c, "primary push on air")
	onAir := sendTo(t, second)
	eventually(t, "the first to be dropped", func() bool { return replaced.State() != nil })
	redialled := sendTo(t, first)
	assert.EqualValues(t, 2, n.awaitEncoders(c, "primary push on air", "primary push standby").Broadcast)
	assert.Equal(t, http.StatusUnauthorized, post(n.Gateways[0].URL()+push.PathEncoders, c.StreamKey, nil, time.Minute), "the stream key alone reports nothing")

	onAir.Signal(syscall.SIGSTOP)
	eventually(t, "the standby to go on air", func() bool {
		var shown manage.Channel
		n.tombola("channel", "show", c.Name, "--json").into(&shown)
		return shown.Broadcast == 3
	})
	onAir.Signal(syscall.SIGCONT)
	n.awaitEncoders(c, "primary push on air", "primary push standby")
	n.tombola("channel", "rotate-key", c.Name).ok()
	eventually(t, "both to be dropped", func() bool { return onAir.State() != nil && redialled.State() != nil })
}

// timeListings watches a channel. The function that it returns stops that, and gives the longest wait for a playable segment.
func (n *network) timeListings(c channel, at *cluster.Node) func() (longest time.Duration, gaps int) {
	var longest time.Duration
	var watching sync.WaitGroup
	v, stop, seen := n.viewer(c.Name), make(chan struct{}), map[place]bool{}
	gaps := 0
	watching.Go(func() {
		for last := time.Now(); ; {
			select {
			case <-stop:
				return
			case <-time.After(25 * time.Millisecond):
			}
			entries, _ := v.read(at, "240p") // A failure shows as a wait.
			longest = max(longest, time.Since(last))
			for _, e := range entries {
				if !seen[e.place] && e.gap {
					gaps++
				} else if !seen[e.place] {
					last = time.Now()
				}
				seen[e.place] = true
			}
		}
	})
	return func() (time.Duration, int) {
		close(stop)
		watching.Wait()
		return longest.Round(10 * time.Millisecond), gaps
	}
}

// TestFailoverTimes measures the target of 5 s between two segments. Eight channels at a time meet each fault, at different points of their segments.
func TestFailoverTimes(t *testing.T) {
	if *failoverRounds == 0 {
		t.Skip("this is a measurement; run it with -failover-rounds")
	}
	n := startWithIngests(t, cluster.Spec{Ingests: 2})
	first, second := n.Ingests[0], n.Ingests[1]
	signal := func(s syscall.Signal) func([]*cluster.Process) {
		return func(encoders []*cluster.Process) {
			for _, e := range encoders {
				e.Signal(s)
			}
		}
	}
	faults := []struct {
		name    string
		inflict func(encoders []*cluster.Process)
		mend    func()
	}{
		{"encoder-finishes", signal(syscall.SIGINT), func() {}},
		{"encoder-killed", signal(syscall.SIGKILL), func() {}},
		{"encoder-frozen", signal(syscall.SIGSTOP), func() {}},
		{"ingest-frozen", func([]*cluster.Process) { first.Pause() }, first.Resume},
		{"ingest-killed", func([]*cluster.Process) { first.Kill() }, func() { require.NoError(t, cluster.Start(bounded(t), first)) }},
	}
	for round := range *failoverRounds {
		for _, fault := range faults {
			var channels []channel
			var primaries, backups []*cluster.Process
			for i := range 8 {
				c := n.createChannel(fmt.Sprint(fault.name, "-", round, "-", i), "--ladder", "240p:240:400")
				url, backupURL := first.RTMPURL(c.StreamKey), second.BackupRTMPURL(c.StreamKey)
				if i >= 4 {
					url, backupURL = first.SRTURL(c.StreamKey), second.BackupSRTURL(c.StreamKey)
				}
				channels, primaries = append(channels, c), append(primaries, sendTo(t, url))
				time.Sleep(rand.N(time.Second))
				backups = append(backups, sendTo(t, backupURL))
			}
			awaitSegments(t, channels[7], 3)
			var timers []func() (time.Duration, int)
			for i, c := range channels {
				protocol := []string{"rtmp", "srt"}[i/4]
				n.awaitEncoders(c, "primary "+protocol+" on air", "backup "+protocol+" standby")
				timers = append(timers, n.timeListings(c, n.Gateways[0]))
			}
			time.Sleep(3 * time.Second)
			fault.inflict(primaries)
			time.Sleep(12 * time.Second)
			var waits []time.Duration
			gaps := 0
			for _, stop := range timers {
				longest, more := stop()
				waits, gaps = append(waits, longest), gaps+more
			}
			t.Logf("%s: RTMP %v, SRT %v, %d gaps", fault.name, waits[:4], waits[4:], gaps)
			assert.LessOrEqual(t, slices.Max(waits), 5*time.Second, fault.name)
			signal(syscall.SIGKILL)(append(primaries, backups...))
			fault.mend()
		}
	}
}

func TestAPushThatEndsLeavesThePlaylistToItsStandby(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	account := n.addAccount("news", plenty)
	c := channel{Name: "news", StreamKey: account.StreamKey("news")}
	sendTo(t, n.Gateways[1].BackupRTMPURL(c.StreamKey))
	n.awaitEncoders(c, "backup rtmp on air")
	b := n.broadcasterOf(account, n.Gateways...)
	n.requireListed(b.push(b.next()))
	n.awaitEncoders(c, "backup rtmp standby")

	require.NoError(t, b.sender.End(bounded(t), b.broadcast.Number, b.broadcast.Next))
	_, text := httpGet(t, beside(n.Gateways[0].PlaylistURL(c.Name), "240p.m3u8"))
	require.NotContains(t, string(text), "#EXT-X-ENDLIST")
	n.awaitEncoders(c, "backup rtmp on air")
}
