package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A film is a file in which no two pictures are the same.
type film struct {
	file     string
	pictures []string
}

func makeFilm(t *testing.T, seconds int) film {
	file := filepath.Join(t.TempDir(), "film.ts")
	flags := fmt.Sprintf("-v error -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine -t %d -c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -c:a aac %s", seconds, file)
	runProgram(t, exec.Command("ffmpeg", strings.Fields(flags)...)).ok()
	return film{file, pictureSums(t, file)}
}

// A filmSender is ffmpeg, sending a film to a recorded channel of its own.
type filmSender struct {
	channel
	film
	done <-chan struct{}
}

// sendFilm sends by "rtmp" or "srt" to a node, by "upload" to a gateway, or by "publisher".
func (n *network) sendFilm(name, way string, to *cluster.Node, f film, settings ...string) filmSender {
	c := n.createChannel(name, append(settings, "--recording", "automatic", "--ladder", "90p:90:100")...)
	ffmpeg := func(output ...string) *exec.Cmd {
		return exec.Command("ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", f.file, "-c", "copy"}, output...)...)
	}
	var last *exec.Cmd
	switch way {
	case "rtmp":
		last = ffmpeg("-f", "flv", to.RTMPURL(c.StreamKey))
	case "srt":
		last = ffmpeg("-f", "mpegts", to.SRTURL(c.StreamKey))
	case "upload":
		folder := to.URL() + "/live/" + c.StreamKey + "/@1/"
		last = ffmpeg("-f", "stream_segment", "-segment_list", folder+"index.m3u8", folder+"%d.ts")
	case "publisher":
		output, input, err := os.Pipe()
		require.NoError(n.t, err)
		defer output.Close()
		defer input.Close()
		encoder := ffmpeg("-f", "mpegts", "pipe:3")
		encoder.ExtraFiles, last = []*os.File{input}, n.publisher(c)
		last.Stdin = output
		background(n.t, encoder)
	}
	return filmSender{c, f, background(n.t, last).Done()}
}

func startToKeepSources(t *testing.T, spec cluster.Spec) *network {
	spec.Recorders = cmp.Or(spec.Recorders, 2)
	n := startWithIngest(t, spec)
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	return n
}

func (n *network) awaitOnAir(senders ...filmSender) {
	for _, s := range senders {
		n.awaitNewestRecording(s.Name, func(r manage.Recording) bool { return r.Segments >= 3 })
	}
}

type exported struct {
	folder string
	verify.RecordingReport
}

// exportAll waits for a channel's recordings to be ready, exports them, and has `verify` check each. The oldest is first.
func (n *network) exportAll(channel string) (all []exported) {
	n.awaitNewestRecording(channel, func(r manage.Recording) bool { return !r.Live() })
	var listed manage.Recordings
	n.tombola("recording", "list", channel, "--json").into(&listed)
	for _, r := range slices.Backward(listed.Recordings) {
		e := exported{folder: filepath.Join(n.t.TempDir(), "export")}
		n.tombola("recording", "export", r.ID, e.folder).ok()
		n.tombola("verify", e.folder, "--json").into(&e.RecordingReport)
		all = append(all, e)
	}
	return all
}

// A piece is a signed source in an export. It has no video if only its renditions were recorded.
type piece struct {
	proof.Source
	video []byte
}

// piecesOf returns the recorded sources and the kept ones, in the order of their signed times.
func piecesOf(t *testing.T, exports []exported) (pieces []piece) {
	find := func(path ...string) []string {
		files, _ := filepath.Glob(filepath.Join(path...))
		return files
	}
	read := func(files ...string) (data []byte) {
		for _, file := range files {
			more, err := os.ReadFile(file)
			require.NoError(t, err)
			data = append(data, more...)
		}
		return data
	}
	for _, e := range exports {
		for _, file := range find(e.folder, "*.proof") {
			p, err := proof.Parse(read(file))
			require.NoError(t, err)
			pieces = append(pieces, piece{p.Source, read(find(e.folder, "source", strings.TrimSuffix(filepath.Base(file), ".proof")+"-*.ts")...)})
		}
		for _, file := range find(e.folder, "sources", "*.ts") {
			var statement proof.KeptSource
			require.NoError(t, canon.Unmarshal(read(strings.TrimSuffix(file, ".ts")+".statement"), &statement))
			pieces = append(pieces, piece{statement.Source, read(file)})
		}
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.Time, b.Time) })
	return pieces
}

// assertWhole checks that the pieces' frames add up to the film's, and that all their video decodes to the film's pictures at those places.
func (s filmSender) assertWhole(t *testing.T, pieces []piece) {
	var video []byte
	var wanted []string
	frames := 0
	for _, p := range pieces {
		if frames += int(p.Frames); p.video != nil && frames <= len(s.pictures) {
			video, wanted = append(video, p.video...), append(wanted, s.pictures[frames-int(p.Frames):frames]...)
		}
	}
	assert.Equal(t, len(s.pictures), frames, "the frames of %s", s.Name)
	file := filepath.Join(t.TempDir(), "joined.ts")
	require.NoError(t, os.WriteFile(file, video, 0o600))
	assert.True(t, slices.Equal(wanted, pictureSums(t, file)), "%s has other pictures than the film", s.Name)
}

// requireEveryPicture waits for some films' ends. Each must be in its channel's exports whole and once, with at least so many segments among the kept sources.
func (n *network) requireEveryPicture(leastKept int, senders ...filmSender) {
	for _, s := range senders {
		select {
		case <-s.done:
		case <-bounded(n.t).Done():
			require.FailNow(n.t, "the sender has not finished", s.Name)
		}
	}
	for _, s := range senders {
		exports, kept := n.exportAll(s.Name), 0
		for _, e := range exports {
			kept += cmp.Or(e.KeptSources, new(verify.SourcesReport)).Sources
			n.t.Logf("%s:\n%s", s.Name, e.RecordingReport)
		}
		assert.GreaterOrEqual(n.t, kept, leastKept, s.Name)
		s.assertWhole(n.t, piecesOf(n.t, exports))
	}
}

const minuteOut = time.Minute

// sendEveryWay returns once all are on air. Their film outlasts an outage of a minute.
func (n *network) sendEveryWay(settings ...string) []filmSender {
	long, last := makeFilm(n.t, 90), n.Gateways[len(n.Gateways)-1]
	senders := []filmSender{
		n.sendFilm("rtmp", "rtmp", n.Ingests[0], long, settings...), n.sendFilm("srt", "srt", n.Ingests[0], long, settings...),
		n.sendFilm("direct-rtmp", "rtmp", last, long, settings...), n.sendFilm("direct-srt", "srt", last, long, settings...),
		n.sendFilm("publisher", "publisher", nil, long, settings...), n.sendFilm("upload", "upload", last, long, settings...),
	}
	n.awaitOnAir(senders...)
	return senders
}

func killAll(nodes []*cluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func TestEveryFrameIsKeptWhileTheWholeLedgerIsDown(t *testing.T) {
	t.Parallel()
	n := startToKeepSources(t, cluster.Spec{})
	short := n.sendFilm("leaves-meanwhile", "rtmp", n.Ingests[0], makeFilm(t, 56))
	senders := n.sendEveryWay("--source-rendition")
	killAll(n.Ledgers)
	time.Sleep(minuteOut)
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	n.requireEveryPicture(20, senders...)
	n.requireEveryPicture(10, short)
}

func TestEveryFrameIsKeptThoughAGatewayAndRecordersDieWhileTheLedgerIsDown(t *testing.T) {
	t.Parallel()
	n := startToKeepSources(t, cluster.Spec{Gateways: 3})
	senders := n.sendEveryWay("--source-rendition")
	for _, node := range n.Ledgers {
		node.Pause()
	}
	time.Sleep(minuteOut / 4)
	n.Gateways[0].Kill()
	time.Sleep(minuteOut / 4)
	n.Recorders[0].Kill() // It comes back with an empty disk, and with no ledger.
	require.NoError(t, os.RemoveAll(filepath.Join(n.Recorders[0].DataDir(), "kept-sources")))
	require.NoError(t, n.Recorders[0].Start())
	time.Sleep(minuteOut / 4)
	n.Recorders[1].Kill()
	time.Sleep(minuteOut / 4)
	for _, node := range n.Ledgers {
		node.Resume()
	}
	require.NoError(t, cluster.Start(bounded(t), n.Recorders[1]))
	n.requireEveryPicture(20, senders...)
}

func TestEveryFrameIsKeptWhileAllWorkersAreDown(t *testing.T) {
	t.Parallel()
	n := startToKeepSources(t, cluster.Spec{})
	senders := n.sendEveryWay() // A source rendition would be listed without them.
	killAll(slices.Concat(n.Workers, n.Referees))
	time.Sleep(minuteOut)
	require.NoError(t, cluster.Start(bounded(t), slices.Concat(n.Workers, n.Referees)...))
	n.requireEveryPicture(20, senders...)
}
