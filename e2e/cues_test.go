package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// A probedTag is an ID3 tag as ffprobe finds it, with its timestamp. Its description comes before its text, and a dot.
type probedTag struct {
	Ms   int
	Text string
}

var (
	dumpedText = regexp.MustCompile(`(?m)^[0-9a-f]{8}: .{39}  (.*)$`)
	tagText    = regexp.MustCompile(`TXXX\.{3}.\.{3}(.*)\.$`)
)

// probeTags reads a playlist that has ended.
func probeTags(t *testing.T, playlist string) (tags []probedTag) {
	var probed struct {
		Packets []struct {
			Type string `json:"codec_type"`
			PTS  int
			Data string
		}
	}
	out := runProgram(t, exec.CommandContext(bounded(t), "ffprobe", "-v", "error", "-show_packets", "-show_data", "-show_entries", "packet=codec_type,pts,data", "-of", "json", playlist)).ok()
	require.NoError(t, json.Unmarshal([]byte(out), &probed))
	for _, p := range probed.Packets {
		if p.Type == "data" {
			var text strings.Builder
			for _, line := range dumpedText.FindAllStringSubmatch(p.Data, -1) {
				text.WriteString(line[1])
			}
			tags = append(tags, probedTag{p.PTS / 90, tagText.FindStringSubmatch(text.String())[1]})
		}
	}
	return tags
}

var breakTag = regexp.MustCompile(`(?m)^#EXTINF|^#EXT-X-DATERANGE:.*SCTE35-(OUT|IN)=0xFC`)

// breaksOf describes a playlist with a dot for each segment, and brackets around those of an ad break.
func breaksOf(t *testing.T, playlist string) (marks string) {
	_, text := httpGet(t, playlist)
	for _, match := range breakTag.FindAllStringSubmatch(string(text), -1) {
		marks += map[string]string{"": ".", "OUT": "(", "IN": ")"}[match[1]]
	}
	return marks
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func TestAnEncodersCuesReachEveryRendition(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Engine: engine.FFmpeg})
	const film = "-f lavfi -i testsrc2=s=160x90:r=30 " + withSound + " -t 12 -c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -pix_fmt yuv420p"
	start := cues.BreakStart(9, 0)
	damaged := bytes.Clone(start.Data)
	damaged[16]++
	stream := samples.WithCues(readFile(t, samples.Encode(t, "film.ts", film+" -bf 0")),
		samples.Cue{Picture: 15, Data: cues.TextTag("", "kickoff")}, samples.Cue{Picture: 20, Data: damaged}, samples.Cue{Picture: 21, Data: []byte("ID3 is cut")},
		samples.Cue{Picture: 115, Data: start.Data}, samples.Cue{Picture: 118, Data: start.Data},
		samples.Cue{Picture: 150, Data: cues.TextTag("", "goal")}, samples.Cue{Picture: 245, Data: cues.PlannedEnd(start).Data})
	flags := []string{"--ladder", "240p:240:400,72p:72:100", "--audio-rendition", "--source-rendition"}
	requireCues := func(c channel, breaks string, want ...probedTag) {
		awaitPlaylist(t, c.PlaylistURL, "240p", "the end", hasEnded)
		for _, rendition := range []string{"source", "240p", "72p", "audio"} {
			playlist := beside(c.PlaylistURL, rendition+".m3u8")
			require.Equal(t, want, probeTags(t, playlist), playlist)
			require.Equal(t, breaks, breaksOf(t, playlist), playlist)
		}
		n.tombola("verify", c.PlaylistURL, "--segments", "6").ok()
	}
	info, err := mpegts.Scan(stream)
	require.NoError(t, err)
	firstMs := int(info.Video.Units[0].PTS) / 90
	inTS := []probedTag{{firstMs + 500, ".kickoff"}, {firstMs + 5000, ".goal"}}

	own := n.createChannel("own", append(flags, "--publisher-only")...)
	publish := exec.CommandContext(bounded(t), binary, "publish", "--dir", string(n.Folder), "--stream-key", own.StreamKey, "--gateway", n.Gateways[0].URL())
	publish.Stdin = bytes.NewReader(stream)
	runProgram(t, publish).ok()
	requireCues(own, "..(..)..", inTS...)
	n.tombola("channel", "metadata", "own", "text").fails(1, "only what its publisher has signed")

	uploaded := n.createChannel("uploaded", flags...)
	for name, body := range []string{string(stream), "#EXTM3U\n#EXTINF:12,\n0.ts\n#EXT-X-ENDLIST\n"} {
		request, err := http.NewRequestWithContext(bounded(t), http.MethodPut, uploaded.PushURL+[]string{"0.ts", "index.m3u8"}[name], strings.NewReader(body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Less(t, response.StatusCode, 300)
	}
	requireCues(uploaded, "..(..)..", inTS...)
	require.Regexp(t, `SCTE-35 that is damaged`, n.tombola("channel", "health", "uploaded").ok())

	point, err := amf0.Data{"onCuePoint", amf0.Object{{Key: "name", Value: "poll"}}}.Marshal()
	require.NoError(t, err)
	byRTMP := n.createChannel("rtmp", append(flags, "--metadata-track")...) // ffprobe shows no track that its first segment lacks.
	samples.SendFLV(t, byRTMP.RTMPURL, samples.WithCuePoint(readFile(t, samples.Encode(t, "film.flv", film)), 3500, point), true)
	requireCues(byRTMP, "......", probedTag{3500, `onCuePoint.{"name":"poll"}`})
}

// forgingCache passes a gateway's answers through a change.
func forgingCache(t *testing.T, playlist string, forge func([]byte) []byte) string {
	target, err := url.Parse(playlist)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	proxy.ErrorLog = log.New(io.Discard, "", 0) // verify hangs up at its first failure.
	proxy.ModifyResponse = func(r *http.Response) error {
		defer r.Body.Close()
		body, err := io.ReadAll(r.Body)
		body = forge(body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Set("Content-Length", fmt.Sprint(len(body)))
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding")
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL + target.Path
}

func TestPostsReachPlayersOnceThoughAGatewayDies(t *testing.T) {
	for _, lowLatency := range []bool{false, true} {
		t.Run(fmt.Sprint("low latency ", lowLatency), func(t *testing.T) {
			t.Parallel()
			n := startRecordingNetwork(t, cluster.Spec{Gateways: 3, Workers: 2, Ingests: 1, Recorders: 1, Engine: engine.FFmpeg})
			require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
			c := n.createChannel("news", "--ladder", "240p:240:400,72p:72:100", "--recording", "automatic", "--metadata-track", "--check-percent=5", fmt.Sprint("--low-latency=", lowLatency))
			api := n.serveAPI()
			require.Contains(t, api.call(409, `POST /v1/channels/news/metadata {"data": "early"}`)["detail"], "no encoder on air")
			playFilm(t, 0, 36, "-f", "flv", n.Ingests[0].RTMPURL(c.StreamKey))
			awaitSegments(t, c, 3)

			// Viewers use a gateway that does not carry the channel.
			var health manage.Health
			n.tombola("channel", "health", "news", "--json").into(&health)
			carrier, edge := n.Gateways[0], n.Gateways[0]
			for _, g := range n.Gateways {
				if g.Name == health.Gateway {
					carrier = g
				} else {
					edge = g
				}
			}
			c.PlaylistURL, c.WatchURL = edge.PlaylistURL("news"), edge.URL()+"/watch/news"
			played := c.PlaylistURL
			if lowLatency {
				played = beside(played, "index.ll.m3u8")
			}
			players, own := openStockPlayers(t), openPlayer(t, c.WatchURL)
			players.eval(fmt.Sprintf("watchCues(%q)", played))
			players.matches("cueVideo.currentTime > 0", "true")
			own.playsOn("at first")
			own.eval(`window.violations = 0, addEventListener("securitypolicyviolation", () => violations++)`)
			own.eval(`window.emptied = 0, document.getElementById("video").addEventListener("emptied", () => emptied++)`)
			own.eval(`window.cues = [], addEventListener("tombola-metadata", ({detail}) => cues.push(detail.text), true),
				addEventListener("tombola-adbreak", ({detail}) => cues.push(detail.edge + detail.seconds), true)`)

			api.call(422, `POST /v1/channels/news/metadata {"data": "`+strings.Repeat("é", 513)+`"}`)
			api.call(201, `POST /v1/channels/news/ad-breaks {"seconds": 6}`)
			api.call(409, `POST /v1/channels/news/ad-breaks {"seconds": 6}`)
			var want []string
			for i := range 12 {
				want = append(want, fmt.Sprint("item", i))
				time.Sleep(400 * time.Millisecond)
				if api.call(204, fmt.Sprintf(`POST /v1/channels/news/metadata {"data": %q}`, want[i])); i == 6 {
					carrier.Kill()
				}
			}
			awaitPlaylist(t, c.PlaylistURL, "240p", "the end", func(m *m3u8.Media) bool { return m.Endlist })
			items := "^" + strings.Join(want, ",") + "$"
			players.matches("cueReport.items.join()", items)
			players.matches("cueReport.breaks.join()", "^6$")
			own.matches(`cues.filter((cue) => cue.startsWith("item")).join()`, items)
			own.matches(`cues.filter((cue) => !cue.startsWith("item")).join()`, "^start6,end0$")
			own.matches("emptied + violations", "^0$")

			live := probeTags(t, beside(c.PlaylistURL, "240p.m3u8"))
			require.Len(t, live, len(want))
			require.Equal(t, live, probeTags(t, beside(c.PlaylistURL, "72p.m3u8")))
			recording := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Seconds > 35 })
			clip := api.call(201, fmt.Sprintf(`POST /v1/clips {"recording": %q, "start": 0, "end": 35}`, recording.ID))["playlist_url"].(string)
			_, clip, _ = strings.Cut(clip, "/vod/")
			clip = edge.URL() + "/vod/" + clip
			require.Equal(t, live, probeTags(t, beside(clip, "240p.m3u8")))
			for _, index := range []string{c.PlaylistURL, clip} {
				require.Regexp(t, `^\.+\(\.\.\.\)\.+$`, breaksOf(t, beside(index, "72p.m3u8")))
				verify := func(url string) exited { return n.tombola("verify", url, "--segments", "18") }
				verify(index).ok()
				for pattern, forged := range map[string]string{
					`item3`: "itemX", `PLANNED-DURATION=6`: "PLANNED-DURATION=9", `#EXT-X-DATERANGE.*OUT.*\n`: "", `,DURATION=6`: ",DURATION=4",
					`(#EXTINF.*\n240p/1-)`: `#EXT-X-DATERANGE:ID="break-1",START-DATE="2027-01-01T00:00:00.000Z",SCTE35-OUT=0xFC` + "\n$1",
				} {
					forge := regexp.MustCompile(pattern)
					verify(forgingCache(t, index, func(body []byte) []byte { return forge.ReplaceAll(body, []byte(forged)) })).fails(1, "ad break|seal|altered")
				}
			}
		})
	}
}
