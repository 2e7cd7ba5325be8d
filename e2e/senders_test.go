package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// post returns a request's status, or 0 if no answer came in time.
func post(address, bearer string, body []byte, within time.Duration) int {
	request, _ := http.NewRequest(http.MethodPost, address, bytes.NewReader(body)) //nolint:noctx // The client has a timeout.
	request.Header.Set("Authorization", "Bearer "+bearer)
	response, err := (&http.Client{Timeout: within, Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func uploadTo(g *cluster.Node, key string, film, number uint64) int {
	piece, _ := filler.Source(film, number, 20<<10, 2000)
	return post(fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), key, number), "", piece, time.Minute)
}

func TestUploadsThatLayInAPausedGatewayStartNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 1})
	key := n.addAccount("news", plenty).StreamKey("news")
	paused, other := n.Gateways[0], n.Gateways[1]
	const old, live = 1, 2
	require.Equal(t, http.StatusOK, uploadTo(paused, key, old, 100))
	paused.Pause()
	stale := make(chan int)
	for number := range uint64(3) {
		go func() { stale <- uploadTo(paused, key, old, 101+number) }()
	}
	time.Sleep(3 * time.Second)
	require.Equal(t, http.StatusOK, uploadTo(other, key, live, 0))
	paused.Resume()
	for range 3 {
		assert.NotEqual(t, http.StatusOK, <-stale)
	}
	require.Equal(t, http.StatusOK, uploadTo(other, key, live, 1))
	entries, err := n.viewer("news").read(other, "720p")
	require.NoError(t, err)
	require.Len(t, entries, 3)
}

func TestAnUploadThatBecameAGapStaysOneAtEveryGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	key := n.addAccount("news", plenty).StreamKey("news")
	require.Equal(t, http.StatusOK, uploadTo(n.Gateways[0], key, 1, 0))
	n.Workers[0].Pause()
	n.Referees[0].Pause()
	require.Equal(t, http.StatusServiceUnavailable, uploadTo(n.Gateways[0], key, 1, 1))
	n.Workers[0].Resume()
	n.Referees[0].Resume()
	n.viewer("news").await(n.Gateways[1], "720p", 2)
	for _, g := range n.Gateways {
		assert.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGone}, uploadTo(g, key, 1, 1))
	}
	// The closing playlist may come to a gateway that has had none of the uploads.
	require.Equal(t, http.StatusOK, post(n.Gateways[1].URL()+"/live/"+key+"/index.m3u8", "", []byte("1.ts\n#EXT-X-ENDLIST\n"), time.Minute))
	text, err := n.viewer("news").get(n.Gateways[0], "720p.m3u8")
	require.NoError(t, err)
	assert.Equal(t, 2, strings.Count(string(text), "#EXTINF"))
	assert.Contains(t, string(text), "#EXT-X-ENDLIST")
}

func TestARefusedSenderLeavesTheBroadcastAlone(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	account := n.addAccount("news", plenty)
	n.addAccount("stranger", plenty)
	n.tombola("channel", "set", "news", "--max-kbps", "500").ok()
	key := account.StreamKey("news")
	require.Equal(t, http.StatusOK, uploadTo(n.Gateways[0], key, 1, 0))

	heavy, _ := filler.Source(2, 0, 1<<20, 2000)
	assert.Equal(t, http.StatusBadRequest, post(n.Gateways[1].URL()+"/live/"+key+"/0.ts", "", heavy, time.Minute))
	publish := func(owner string, stream []byte) exited {
		cmd := exec.CommandContext(bounded(t), binary, "publish", "--dir", string(n.Folder), "--stream-key", key, "--gateway", n.Gateways[1].URL(),
			"--key", filepath.Join(string(n.Folder), "accounts", owner+".key"))
		cmd.Stdin = bytes.NewReader(stream)
		return runProgram(t, cmd)
	}
	light, _ := filler.Source(2, 0, 20<<10, 2000)
	publish("news", heavy).fails(1, "over the channel's cap")
	publish("stranger", light).fails(1, "not signed")
	blind, err := exec.CommandContext(bounded(t), "ffmpeg", strings.Fields("-v error -f lavfi -i color=s=160x90:r=30 -f lavfi -i sine -t 1.5 "+
		"-c:v libx264 -g 300 -bf 0 -bsf:v noise=drop=key -c:a aac -f mpegts -")...).Output()
	require.NoError(t, err)
	publish("news", blind).fails(1, "keyframe")
	assert.Equal(t, http.StatusConflict, post(n.Gateways[1].URL()+"/live/"+key+"/0.ts", "", blind, time.Minute))

	require.Equal(t, http.StatusOK, uploadTo(n.Gateways[0], key, 1, 1))
	entries, err := n.viewer("news").read(n.Gateways[0], "720p")
	require.NoError(t, err)
	require.Len(t, entries, 2)
	assert.False(t, entries[1].discontinuity)
}

func TestTheStreamKeyAloneNeitherStartsNorEndsAPublishersChannel(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	n.addAccount("news", plenty)
	key := n.createChannel("sealed", "--account", "news", "--publisher-only").StreamKey
	for path, body := range map[string]string{push.PathStart: `{"nonce":"AAAAAAAAAAAAAAAAAAAAAA=="}`, push.PathEnd: `{"broadcast":1,"next":0}`} {
		assert.Equal(t, http.StatusUnauthorized, post(n.Gateways[0].URL()+path, key, []byte(body), time.Minute), path)
	}
}

func TestAnEncoderThatWasAdmittedBeforeADrainIsListed(t *testing.T) {
	t.Parallel()
	config, segments := flvSegments(t, 1)
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	leaving, c := n.Gateways[0], n.createChannel("moved")
	address, err := url.Parse(leaving.RTMPURL(""))
	require.NoError(t, err)
	e := connectMovable(t, address.Host, "rtmp://"+address.Host+"/live", c.StreamKey)
	e.send(config...)
	e.send(segments[0][:2]...)
	time.Sleep(2 * time.Second)
	stopped := make(chan error, 1)
	go func() { stopped <- leaving.Stop(bounded(t)) }()
	e.awaitRequest()
	e.send(segments[0][2:]...)
	e.leave()
	require.NoError(t, <-stopped)
	entries, err := n.viewer(c.Name).read(n.Gateways[1], "240p")
	require.NoError(t, err)
	require.NotEmpty(t, entries)
}

func TestAnUploaderOverItsCapNeitherTakesTheChannelNorEscapesByMoving(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	key := n.addAccount("news", plenty).StreamKey("news")
	n.tombola("channel", "set", "news", "--max-kbps", "500").ok()
	heavy := func(g *cluster.Node, film, number uint64) int {
		piece, _ := filler.Source(film, number, 220<<10, 2000)
		return post(fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), key, number), "", piece, time.Minute)
	}
	require.Equal(t, http.StatusOK, uploadTo(n.Gateways[0], key, 1, 0))
	assert.Equal(t, http.StatusConflict, heavy(n.Gateways[1], 2, 0))

	var statuses []int
	for number := range uint64(4) {
		statuses = append(statuses, heavy(n.Gateways[number%2], 1, 1+number))
	}
	assert.Equal(t, http.StatusOK, statuses[0], "the one on air may have a burst")
	assert.Contains(t, statuses, http.StatusBadRequest)
}

func TestAFilmIsListedAgainAfterAnEndThatItsGatewayDidNotSee(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	key := n.addAccount("news", plenty).StreamKey("news")
	for range 2 {
		for number := range uint64(3) {
			require.Equal(t, http.StatusOK, uploadTo(n.Gateways[0], key, 1, number))
		}
		require.Equal(t, http.StatusOK, post(n.Gateways[1].URL()+"/live/"+key+"/index.m3u8", "", []byte("2.ts\n#EXT-X-ENDLIST\n"), time.Minute))
	}
	entries, err := n.viewer("news").read(n.Gateways[0], "720p")
	require.NoError(t, err)
	require.Len(t, entries, 6)
}

func TestAnEndReachesAnEncoderThatIsNotYetOnAir(t *testing.T) {
	t.Parallel()
	config, segments := flvSegments(t, 2)
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
	g, c := n.Gateways[0], n.createChannel("early")
	address, err := url.Parse(g.RTMPURL(""))
	require.NoError(t, err)
	e := connectMovable(t, address.Host, "rtmp://"+address.Host+"/live", c.StreamKey)
	eventually(t, "the encoder to be admitted", e.answered.Load)
	n.tombola("channel", "end", c.Name).ok()
	e.send(config...)
	e.send(segments[0]...)
	e.send(segments[1][:10]...)
	eventually(t, "the encoder to be refused", func() bool { return strings.Contains(g.LogTail(20), "was ended by the channel's owner") })
	assert.NotContains(t, g.LogTail(100), "broadcast started")
}

func TestAListedUploadThatIsStreamedAgainToItsSendersLastGatewayGetsItsAnswer(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	key, first := n.addAccount("news", plenty).StreamKey("news"), n.Gateways[0]
	require.Equal(t, http.StatusOK, uploadTo(first, key, 1, 0))
	require.Equal(t, http.StatusOK, uploadTo(n.Gateways[1], key, 1, 1))

	piece, _ := filler.Source(1, 1, 20<<10, 2000)
	body, feed := io.Pipe()
	go func() {
		defer feed.Close()
		for part := range slices.Chunk(piece, len(piece)/20) {
			_, _ = feed.Write(part)
			time.Sleep(100 * time.Millisecond)
		}
	}()
	response, err := http.Post(first.URL()+"/live/"+key+"/1.ts", "video/mp2t", body)
	require.NoError(t, err)
	response.Body.Close()
	assert.Equal(t, http.StatusOK, response.StatusCode)
	assert.Equal(t, http.StatusOK, uploadTo(first, key, 1, 2))
	assert.Equal(t, http.StatusOK, uploadTo(first, key, 1, 1))
	entries, err := n.viewer("news").read(first, "720p")
	require.NoError(t, err)
	require.Len(t, entries, 3)
}

func TestAnUploaderThatRestartsAtTheGatewayThatItHadMovedToLosesNoFile(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	key := n.addAccount("news", plenty).StreamKey("news")
	const before, after = 1, 2
	for number := range uint64(4) {
		require.Equal(t, http.StatusOK, uploadTo(n.Gateways[number/2], key, before, number))
	}
	for number := range uint64(2) {
		require.Equal(t, http.StatusOK, uploadTo(n.Gateways[1], key, after, number), "file %d", number)
	}
}

func TestAnEndKeepsAnUploaderOffAndNobodyElse(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	for name, next := range map[string]struct{ gateway, number int }{"from-0": {0, 0}, "counting-on": {0, 23}, "counting-on-elsewhere": {1, 23}} {
		key := n.createChannel(name).StreamKey
		send := func(gateway, number int, segment uint64) int {
			return post(fmt.Sprintf("%s/live/%s/%d.ts", n.Gateways[gateway].URL(), key, number), "", clip.Segment(segment), time.Minute)
		}
		require.Equal(t, http.StatusOK, send(0, 20, 120))
		n.tombola("channel", "end", name).ok()
		for i := 1; i <= 2; i++ {
			require.Equal(t, http.StatusConflict, send(0, 20+i, uint64(120+i)), name)
		}
		answer := make(chan int)
		go func() { answer <- send(next.gateway, next.number, 1) }()
		if next.number == 0 {
			time.Sleep(100 * time.Millisecond)
			send(0, 23, 123) // The ended one goes on meanwhile.
		}
		require.Equal(t, http.StatusOK, <-answer, name)
	}
}

func TestAnEndKeepsAnUploaderOffThoughAnotherComesAndGoes(t *testing.T) {
	t.Parallel()
	const symptom = "the ended uploader is on air again"
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	key := n.createChannel("news").StreamKey
	send := func(name string, body []byte) int {
		return post(fmt.Sprintf("%s/live/%s/%s", n.Gateways[0].URL(), key, name), "", body, time.Minute)
	}
	require.Equal(t, http.StatusOK, send("20.ts", clip.Segment(120)))
	n.tombola("channel", "end", "news").ok()
	require.Equal(t, http.StatusConflict, send("21.ts", clip.Segment(121)))
	require.Equal(t, http.StatusOK, send("0.ts", clip.Segment(1)))
	require.Equal(t, http.StatusOK, send("index.m3u8", []byte("#EXTM3U\n0.ts\n#EXT-X-ENDLIST\n")))
	require.Equal(t, http.StatusConflict, send("22.ts", clip.Segment(122)), symptom)
}
