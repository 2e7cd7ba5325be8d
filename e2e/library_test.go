package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

func startRecordingNetwork(t *testing.T, spec cluster.Spec) *network {
	n := startNetwork(t, spec)
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	return n
}

// awaitNewestRecording returns a channel's newest recording once it meets the condition.
func (n *network) awaitNewestRecording(channel string, condition func(manage.Recording) bool) manage.Recording {
	n.t.Helper()
	var listed manage.Recordings
	eventually(n.t, "a recording of "+channel, func() bool {
		n.tombola("recording", "list", channel, "--json").into(&listed)
		return len(listed.Recordings) > 0 && condition(listed.Recordings[0])
	})
	return listed.Recordings[0]
}

// frameHashes has ffmpeg decode a file or a playlist, and returns the hash of each picture.
func frameHashes(t *testing.T, input string) (hashes []string) {
	args := strings.Fields("-v error -nostdin -i " + input + " -map 0:v -autoscale 0 -fps_mode passthrough -f framemd5 -")
	for line := range strings.Lines(runProgram(t, exec.CommandContext(bounded(t), "ffmpeg", args...)).ok()) {
		if fields := strings.Fields(line); line[0] != '#' {
			hashes = append(hashes, fields[len(fields)-1])
		}
	}
	return hashes
}

// broadcastFilm sends some seconds of playFilm's film, and returns the hashes of the pictures that the live playlist gains.
func broadcastFilm(n *network, c channel, size string, from, seconds int) (hashes []string) {
	const flags = "-f lavfi -i testsrc2=s=%s:r=30,geq=lum=20+3*(%d+floor(T))+9*eq(X\\,N):cb=128:cr=128 %s -t %d -c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0 -pix_fmt yuv420p"
	_, before := httpGet(n.t, beside(c.PlaylistURL, "90p.m3u8"))
	byRTMP(n, c, samples.Encode(n.t, "film.flv", fmt.Sprintf(flags, size, from, withSound, seconds)))
	live := awaitPlaylist(n.t, c.PlaylistURL, "90p", "the broadcast's end", func(m *m3u8.Media) bool {
		return m.Endlist && !strings.Contains(string(before), m.Segments[len(m.Segments)-1].URI)
	})
	for _, segment := range live.Segments[len(live.Segments)-seconds/2:] {
		if !segment.Gap {
			hashes = append(hashes, frameHashes(n.t, beside(c.PlaylistURL, segment.URI))...)
		}
	}
	return hashes
}

func TestARecordingSpansEveryBreakAndPlaysExactlyItsFrames(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Workers, spec.Recorders, spec.Engine = 1, 2, 2, engine.FFmpeg
	n := startRecordingNetwork(t, spec)
	c := n.createChannel("film", "--recording", "automatic", "--ladder", "90p:90:200")

	broadcastGap := func() {
		makers := slices.Concat(n.Workers, n.Referees)
		for _, w := range makers {
			w.Pause()
		}
		require.Empty(t, broadcastFilm(n, c, "160x90", 8, 2))
		for _, w := range makers {
			w.Resume()
		}
	}

	broadcastGap()
	listed := broadcastFilm(n, c, "160x90", 0, 4)
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	listed = append(listed, broadcastFilm(n, c, "128x192", 4, 4)...)
	broadcastGap()
	live := n.awaitNewestRecording(c.Name, func(r manage.Recording) bool { return r.Segments == 6 })
	require.Contains(t, n.tombola("verify", live.Playlist).ok(), "still live")

	n.restoreAlone(backup)
	for _, g := range n.Gateways {
		awaitLog(t, g, 2, "gateway is serving")
	}
	probe := n.createChannel("probe")
	eventually(t, "the workers to return", func() bool { return n.pushClip(probe.StreamKey) == http.StatusOK })
	listed = append(listed, broadcastFilm(n, c, "160x90", 10, 4)...)
	require.Len(t, listed, 12*30)

	n.tombola("channel", "set", c.Name, "--recording", "off").ok()
	require.Equal(t, c.Name, h.await("recording.ready/" + live.ID)["channel"])
	require.Subset(t, h.await("recording.gap/"+live.ID), object{"recording": live.ID, "segment": 6.0, "lost_segments": 1.0}, "the restore")
	require.Equal(t, listed, frameHashes(t, live.Playlist))
	require.Contains(t, n.tombola("verify", live.Playlist).ok(), "6 segments")

	var clip manage.Recording
	n.tombola("clip", "create", live.ID, "--start", "3s", "--end=-2s", "--json").into(&clip)
	require.Equal(t, clip.ID, h.await("clip.ready/" + clip.ID)["clip"])
	require.Equal(t, listed[60:300], frameHashes(t, clip.Playlist))
	require.Equal(t, listed[60:300], frameHashes(t, clip.MP4))
	require.Contains(t, n.tombola("verify", clip.Playlist).ok(), "4 segments")

	folder := filepath.Join(t.TempDir(), "export")
	n.tombola("recording", "export", live.ID, folder).ok()
	require.Equal(t, listed, frameHashes(t, filepath.Join(folder, "index.m3u8")))

	players := openStockPlayers(t)
	players.watch(channel{PlaylistURL: live.Playlist})
	for name, report := range players.reach(13) {
		require.Subset(t, report.Shown, []int{1, 2, 5, 6, 11, 12}, name)
		require.Empty(t, report.Error, name)
	}

	n.Close()
	require.Contains(t, n.tombola("verify", folder).ok(), "as complete")
	require.NoError(t, os.Remove(filepath.Join(folder, "3.proof")))
	n.tombola("verify", folder).fails(1, "segment 3: 3.proof is missing")
}

func TestAPlatformManagesItsRecordings(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2, Recorders: 2})
	root := n.serveAPI()
	root.call(201, `POST /v1/accounts {"name": "other"}`)
	owner := root.withToken(`{"name": "owner", "scopes": ["read", "channels"], "account": "demo"}`)
	other := root.withToken(`{"name": "other", "scopes": ["read", "channels"], "account": "other"}`)
	const create = `POST /v1/channels {"account": "demo", "name": "news", "recording": {"mode": "automatic", "renditions": ["240p"], "retention_days": 30}}`
	key := owner.call(201, create)["stream_key"].(string)
	require.Equal(t, object{"recordings": []any{}}, owner.call(200, "GET /v1/channels/news/recordings"))
	owner.call(422, `PATCH /v1/channels/news {"recording": {"renditions": ["4k"]}}`)
	statusOf := func(url string) int {
		status, _ := httpGet(t, url)
		return status
	}
	record := func(number uint64, after string) manage.Recording {
		require.Equal(t, http.StatusOK, n.pushClipSegment(key, number))
		return n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.ID != after && r.Bytes > 0 })
	}

	first := record(0, "")
	require.Subset(t, owner.call(200, "GET /v1/recordings/"+first.ID), object{"state": "live", "playlist_url": first.Playlist, "renditions": []any{"240p"}})
	require.Subset(t, owner.call(200, "GET /v1/accounts/demo/storage"), object{"recordings": 1.0, "bytes": float64(first.Bytes)})
	for _, call := range []string{"GET /v1/channels/news/recordings", "GET /v1/recordings/" + first.ID, "DELETE /v1/recordings/" + first.ID} {
		other.call(404, call)
	}
	other.call(403, "GET /v1/accounts/demo/storage")
	require.Zero(t, other.call(200, "GET /v1/accounts/other/storage")["bytes"])

	const cut = `POST /v1/clips {"channel": "news", "start": -1}`
	other.call(404, cut)
	other.call(404, `POST /v1/clips {"recording": "`+first.ID+`", "start": 0}`)
	require.Contains(t, owner.call(422, `POST /v1/clips {"channel": "news", "start": 1, "end": 60}`)["detail"], "outside its recording")
	clip := owner.call(201, cut)
	clipID, mp4URL := clip["id"].(string), clip["mp4_url"].(string)
	other.call(404, "GET /v1/clips/"+clipID)
	owner.call(404, "DELETE /v1/clips/"+first.ID)

	cdn := startCache(t, cacheAddress(), n.Gateways[0].URL(), n.Gateways[1].URL(), n.Gateways[0].URL())
	require.Contains(t, cdn.get("/vod/"+first.ID+"/240p.m3u8"), "#EXT-X-PLAYLIST-TYPE:EVENT")
	require.Contains(t, cdn.get("/vod/"+clipID+"/clip.mp4"), "moov")
	for _, recorder := range n.Recorders {
		recorder.Kill()
		n.tombola("verify", first.Playlist).ok()
		owner.call(200, "GET /v1/recordings/"+first.ID)
		require.NoError(t, cluster.Start(bounded(t), recorder))
	}

	for _, subject := range []string{"channels/news", "accounts/demo"} {
		root.call(200, "POST /v1/"+subject+"/suspend")
		eventually(t, "the takedown", func() bool { return statusOf(first.Playlist) == http.StatusNotFound })
		require.Equal(t, http.StatusNotFound, statusOf(beside(first.Playlist, "0.proof")))
		require.Equal(t, http.StatusNotFound, statusOf(mp4URL))
		root.call(200, "POST /v1/"+subject+"/resume")
		eventually(t, "the recording's return", func() bool { return statusOf(first.Playlist) == http.StatusOK })
	}

	owner.call(204, "DELETE /v1/recordings/"+first.ID)
	owner.call(404, "GET /v1/recordings/"+first.ID)
	require.Equal(t, http.StatusNotFound, statusOf(first.Playlist))
	require.Equal(t, []any{clip}, owner.call(200, "GET /v1/channels/news/clips")["clips"])
	n.tombola("verify", clip["playlist_url"].(string)).ok()
	owner.call(204, "DELETE /v1/clips/"+clipID)
	require.Equal(t, http.StatusNotFound, statusOf(mp4URL))
	key = owner.call(200, "POST /v1/channels/news/rotate-key")["stream_key"].(string)
	second := record(0, first.ID)
	require.Empty(t, owner.call(200, "GET /v1/channels/news/recordings?after="+second.ID)["recordings"])
	owner.call(422, "GET /v1/channels/news/recordings?after=news")

	owner.call(204, "DELETE /v1/channels/news")
	owner.call(201, create)
	require.Empty(t, owner.call(200, "GET /v1/channels/news/recordings")["recordings"])
	owner.call(404, "GET /v1/recordings/"+second.ID)
	require.Zero(t, owner.call(200, "GET /v1/accounts/demo/storage")["bytes"])
	eventually(t, "the takedown", func() bool { return statusOf(second.Playlist) == http.StatusNotFound })
}

func TestStockPlayersFollowALiveRecordingToItsEnd(t *testing.T) {
	t.Parallel()
	spec := usualWindowSpec
	spec.Recorders = 1
	n := startRecordingNetwork(t, spec)
	c, players := n.createChannel("film", "--recording", "automatic", "--ladder", "240p:240:400"), openStockPlayers(t)
	playFilm(t, 0, 30, "-f", "flv", c.RTMPURL)
	r := n.awaitNewestRecording(c.Name, func(r manage.Recording) bool { return r.Segments >= 4 })
	players.watch(channel{PlaylistURL: r.Playlist})
	players.reach(20)
	players.eval(`Object.values(reports).forEach((r) => (r.shown = [])), document.querySelectorAll("video").forEach((v) => (v.currentTime = 1))`)
	players.matches(`["hls.js", "shaka"].every((name) => reports[name].shown.includes(2))`, "true")
	players.eval(`document.querySelectorAll("video").forEach((v) => (v.currentTime = 20))`)
	n.awaitNewestRecording(c.Name, func(r manage.Recording) bool { return r.Segments >= 15 })
	n.tombola("channel", "set", c.Name, "--recording", "off").ok()
	players.reach(29)
}
