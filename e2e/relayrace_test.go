package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A relayRace passes one channel from sender to sender. They send the clip's segments in order, each once, so a frame's timestamp is its number.
type relayRace struct {
	*network
	*rand.Rand
	channel channel
	viewer  *viewer
	// next is the first segment that nobody has sent, and files has those of the uploader's present numbering.
	next  uint64
	files []uint64
	// acknowledged are the segments whose senders were told that they are listed.
	acknowledged []uint64
	shown        map[proof.Position][]mpegts.Time
}

func (r *relayRace) gateway() *cluster.Node { return r.Gateways[r.IntN(len(r.Gateways))] }

func (r *relayRace) other(g *cluster.Node) *cluster.Node {
	return r.Gateways[(slices.Index(r.Gateways, g)+1)%len(r.Gateways)]
}

func (r *relayRace) take() uint64 {
	r.next++
	return r.next - 1
}

func (r *relayRace) newFile() (number int) {
	r.files = append(r.files, r.take())
	return len(r.files) - 1
}

func (r *relayRace) url(g *cluster.Node, number int) string {
	return fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), r.channel.StreamKey, number)
}

func (r *relayRace) upload(g *cluster.Node, number int) {
	status := post(r.url(g, number), "", clip.Segment(r.files[number]), time.Minute)
	if r.t.Logf("%d.ts, which is segment %d, got %d at %s", number, r.files[number], status, g.Name); status == http.StatusOK {
		r.acknowledged = append(r.acknowledged, r.files[number])
	}
	assert.NotEqual(r.t, http.StatusConflict, status, "the live uploader is never taken for one that was replaced")
}

// interrupted has a gateway meet a fault with an upload in its socket, which its sender then takes to another.
func (r *relayRace) interrupted(fault, recovery func(*cluster.Node)) {
	g, number := r.gateway(), r.newFile()
	g.Pause()
	post(r.url(g, number), "", clip.Segment(r.files[number]), 1500*time.Millisecond)
	fault(g)
	r.upload(r.other(g), number)
	r.upload(r.other(g), r.newFile())
	recovery(g)
	require.NoError(r.t, g.WaitReady(bounded(r.t)))
}

// stream has another way in take the channel for two segments. The uploader then retries its last file, and begins anew.
func (r *relayRace) stream(cmd *exec.Cmd, acknowledges bool) {
	first, second := r.take(), r.take()
	cmd.Stdin = bytes.NewReader(slices.Concat(clip.Segment(first), clip.Segment(second)))
	code := runProgram(r.t, cmd).code
	if r.t.Logf("%s sent segments %d and %d, and exited with %d", cmd.Args[len(cmd.Args)-1], first, second, code); acknowledges && code == 0 {
		r.acknowledged = append(r.acknowledged, first, second)
	}
	if len(r.files) > 1 {
		r.upload(r.gateway(), len(r.files)-1)
	}
	r.files = nil
	time.Sleep(time.Second) // An encoder exits before its last segment is cut.
}

func (r *relayRace) ffmpeg(format, address string) *exec.Cmd {
	arguments := "-v error -readrate 4 -copyts -f mpegts -i - -an -c copy -muxdelay 0 -muxpreload 0 -f " + format + " " + address
	return exec.CommandContext(bounded(r.t), "ffmpeg", strings.Fields(arguments)...)
}

func (r *relayRace) watch() {
	g := r.gateway()
	var entries []entry
	eventually(r.t, "the playlist", func() bool {
		var err error
		entries, err = r.viewer.read(g, "240p")
		return err == nil
	})
	for _, e := range entries {
		if _, known := r.shown[e.position]; known || e.gap {
			continue
		}
		data, err := r.viewer.get(g, e.uri)
		require.NoError(r.t, err)
		r.shown[e.position] = pictureTimes(r.t, data)
	}
}

func pictureTimes(t *testing.T, data []byte) (times []mpegts.Time) {
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	for _, unit := range info.Video.Units {
		times = append(times, unit.PTS)
	}
	slices.Sort(times)
	return times
}

func TestEveryAcknowledgedFrameIsListedOnceAndInOrder(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	r := &relayRace{network: n, Rand: rand.New(rand.NewPCG(1, 2)), channel: n.createChannel("race"), viewer: n.viewer("race"), next: 1, shown: map[proof.Position][]mpegts.Time{}}
	restart := func(g *cluster.Node) { require.NoError(t, g.Start()) }
	events := []func(){
		func() { r.files = nil },
		func() { r.upload(r.gateway(), len(r.files)-1) },
		func() { r.upload(r.gateway(), max(len(r.files)-3, min(1, len(r.files)-1))) },
		func() { r.interrupted(func(*cluster.Node) {}, (*cluster.Node).Resume) },
		func() { r.interrupted((*cluster.Node).Kill, restart) },
		func() {
			r.interrupted(func(g *cluster.Node) { g.Resume(); require.NoError(t, g.Stop(bounded(t))) }, restart)
		},
		func() { r.stream(n.publisher(r.channel), true) },
		func() { r.stream(r.ffmpeg("flv", r.gateway().RTMPURL(r.channel.StreamKey)), false) },
		func() { r.stream(r.ffmpeg("mpegts", r.gateway().SRTURL(r.channel.StreamKey)), false) },
	}
	for _, i := range slices.Concat(r.Perm(len(events)), r.Perm(len(events))) {
		for range 1 + r.IntN(2) {
			r.upload(r.gateway(), r.newFile())
		}
		r.watch()
		events[i]()
		r.watch()
	}
	r.upload(r.gateway(), r.newFile())
	r.watch()

	var listed []mpegts.Time
	for _, position := range slices.Sorted(maps.Keys(r.shown)) {
		listed = append(listed, r.shown[position]...)
	}
	for i := 1; i < len(listed); i++ {
		require.Less(t, listed[i-1], listed[i], "frames are listed once, and in order")
	}
	require.NotEmpty(t, r.acknowledged)
	for _, segment := range r.acknowledged {
		assert.Subset(t, listed, pictureTimes(t, clip.Segment(segment)), "segment %d was acknowledged", segment)
	}
	var usage struct{ Seconds float64 }
	n.tombola("channel", "usage", r.channel.Name, "--json").into(&usage)
	assert.InDelta(t, 2*float64(len(listed))/clip.SegmentFrames, usage.Seconds, 0.5)
}
