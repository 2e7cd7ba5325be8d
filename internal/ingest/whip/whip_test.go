package whip

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/proof"
)

// A pipeline takes any key that begins with "good". No sender of these tests gets as far as a broadcast.
type pipeline struct{ ingesttest.Lenient }

func (pipeline) Authorize(_ context.Context, r ingest.Request) (string, error) {
	if !strings.HasPrefix(r.StreamKey, "good") {
		return "", ingest.ErrUnauthorized
	}
	return ingest.ChannelOf(r.StreamKey), nil
}

func (pipeline) Start(context.Context, ingest.Start) (playview.Broadcast, error) {
	return playview.Broadcast{}, errors.ErrUnsupported
}

func (pipeline) Submit(context.Context, ingest.Segment) (ingest.Result, error) {
	return ingest.Result{}, errors.ErrUnsupported
}

func (pipeline) End(context.Context, string, uint64, proof.Position) error {
	return errors.ErrUnsupported
}

type endpoint struct {
	t          *testing.T
	url        string
	server     *ingest.Server
	handedOver chan struct{}
}

// processes has the *SessionURLs of every endpoint, by its run. They reach each other as they would through a gateway.
var processes sync.Map

func passOn(_ context.Context, request ingest.SessionRequest) (ingest.SessionAnswer, error) {
	if sessions, found := processes.Load(request.Run); found {
		return sessions.(*SessionURLs).Answer(request), nil
	}
	return ingest.SessionAnswer{}, ingest.ErrUnavailable
}

func serve(t *testing.T, memory int) endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port, err := Listen("127.0.0.1:0", []netip.AddrPort{netip.MustParseAddrPort("127.0.0.9:8189"), netip.MustParseAddrPort("[::1]:8189")}, false)
	require.NoError(t, err)
	e := endpoint{t, "http://" + listener.Addr().String(), ingest.NewServerWithin(pipeline{}, budget.New(memory)), make(chan struct{})}
	e.server.HandedOver = e.handedOver
	run := rand.Text()
	sessions := NewSessionURLs(run, passOn)
	processes.Store(run, sessions)
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = Serve(t.Context(), e.server, connlimit.New("whip", 64).Listener(listener, nil), port, sessions, nil)
	})
	t.Cleanup(func() { serving.Wait(); port.Close() })
	return e
}

type reply struct {
	StatusCode int
	Header     http.Header
	Close      bool
}

func (e endpoint) call(method, path, key, kind, body string) (reply, string) {
	request, err := http.NewRequestWithContext(e.t.Context(), method, e.url+path, strings.NewReader(body))
	require.NoError(e.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {kind}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(e.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(e.t, err)
	return reply{response.StatusCode, response.Header, response.Close}, string(text)
}

func (e endpoint) awaitNoSessions() {
	require.Eventually(e.t, func() bool { return e.server.Limits.Connections() == 0 && e.server.Memory.Used() == 0 }, time.Minute, 20*time.Millisecond)
}

const (
	offerHead = "v=0\no=- 1 2 IN IP4 127.0.0.1\ns=-\nt=0 0\na=group:BUNDLE 0 1\n"
	transport = "c=IN IP4 0.0.0.0\na=ice-ufrag:abcd\na=ice-pwd:abcdefghijklmnopqrstuvwx\na=setup:actpass\na=sendonly\na=rtcp-mux\n" +
		"a=fingerprint:sha-256 00:01:02:03:04:05:06:07:08:09:0A:0B:0C:0D:0E:0F:10:11:12:13:14:15:16:17:18:19:1A:1B:1C:1D:1E:1F\n"
	audioOffer = "m=audio 9 UDP/TLS/RTP/SAVPF 111 0\n" + transport + "a=mid:0\na=rtpmap:111 opus/48000/2\na=fmtp:111 minptime=10;useinbandfec=1\na=ssrc:1 cname:a\n"
	videoOffer = "m=video 9 UDP/TLS/RTP/SAVPF 96 97 102 103\n" + transport + "a=mid:1\na=rtpmap:96 VP8/90000\na=rtpmap:97 rtx/90000\na=fmtp:97 apt=96\n" +
		"a=rtpmap:102 H264/90000\na=fmtp:102 packetization-mode=1;profile-level-id=640c1f\na=rtcp-fb:102 nack\na=rtcp-fb:102 nack pli\n" +
		"a=rtpmap:103 rtx/90000\na=fmtp:103 apt=102\na=ssrc:2 cname:a\n"
	goodOffer = offerHead + audioOffer + videoOffer
)

func TestAnOfferIsAnsweredWithH264AndOpusAtThePublicAddresses(t *testing.T) {
	t.Parallel()
	e := serve(t, 1<<30)
	response, _ := e.call("OPTIONS", Path, "", "", "")
	require.Contains(t, response.Header.Get("Access-Control-Allow-Headers"), "Authorization")

	for _, text := range []string{goodOffer, "\ufeff" + strings.ReplaceAll(strings.TrimSpace(goodOffer), "\n", "\r\n")} {
		response, answer := e.call("POST", Path, "good.key", "Application/SDP; charset=utf-8", text)
		require.Equal(t, http.StatusCreated, response.StatusCode, answer)
		require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
		for _, want := range []string{"a=ice-lite", "SAVPF 111\r\n", "SAVPF 102 103\r\n", "102 nack pli", "127.0.0.9 8189 typ host", "::1 8189 typ host", "stereo=1", "useinbandfec=0", "a=recvonly"} {
			require.Contains(t, answer, want)
		}
		session := response.Header.Get("Location")
		for _, step := range []struct {
			method, path string
			status       int
		}{{"GET", session, 204}, {"PATCH", session, 405}, {"DELETE", session + "x", 404}, {"DELETE", session, 200}} {
			response, _ := e.call(step.method, step.path, "", "", "")
			require.Equal(t, step.status, response.StatusCode, step)
		}
		e.awaitNoSessions()
	}
}

func TestBadOffersAreRefusedByNameAndKeepNothing(t *testing.T) {
	t.Parallel()
	e := serve(t, 1<<30)
	without := func(part string) string { return strings.ReplaceAll(goodOffer, part, "") }
	for want, text := range map[string]string{
		"not SDP":                   "hello",
		"has no track":              offerHead,
		"video is VP8, which":       without(" 102 103"),
		"audio is PCMU, which":      strings.Replace(goodOffer, "111 0", "0", 1),
		"further track of \"video":  goodOffer + videoOffer,
		"further track of \"applic": goodOffer + "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\n",
		"simulcast":                 goodOffer + "a=simulcast:send a;b\n",
		"watch by HLS":              strings.ReplaceAll(goodOffer, "sendonly", "recvonly"),
		"does not bundle":           without("a=group:BUNDLE 0 1\n"),
		"ice-ufrag":                 without("a=ice-ufrag:abcd\n"),
		"fingerprint":               strings.ReplaceAll(goodOffer, "a=fingerprint", "a=other"),
		"may have 32 KiB":           goodOffer + strings.Repeat("a=x\n", 10000),
	} {
		response, text := e.call("POST", Path, "good.key", sdpType, text)
		require.Contains(t, []int{400, 413}, response.StatusCode, want)
		require.Contains(t, text, want)
	}
	for _, key := range []string{"", "wrong.key"} {
		response, _ := e.call("POST", Path, key, sdpType, goodOffer)
		require.Equal(t, http.StatusUnauthorized, response.StatusCode)
	}
	response, _ := e.call("POST", Path, "good.key", "text/plain", goodOffer)
	require.Equal(t, http.StatusUnsupportedMediaType, response.StatusCode)
	e.awaitNoSessions()
}

func TestSessionsThatNeverConnectAreBoundedAndFreed(t *testing.T) {
	t.Parallel()
	const memory = 32 << 20
	e := serve(t, memory)
	var session string
	for refused := false; !refused; {
		response, _ := e.call("POST", Path, "good.key", sdpType, goodOffer)
		if refused = response.StatusCode != http.StatusCreated; refused {
			require.Contains(t, []int{429, 503}, response.StatusCode)
		} else {
			session = response.Header.Get("Location")
		}
		require.LessOrEqual(t, e.server.Limits.Encoders(), memory/sessionBytes)
	}
	response, _ := e.call("POST", BackupPath, "good-other.key", sdpType, goodOffer)
	require.Equal(t, http.StatusCreated, response.StatusCode, "another channel still has room")
	e.awaitNoSessions()
	_, cause := e.call("GET", session, "", "", "")
	require.Contains(t, cause, "check that its UDP reaches")
}

func FuzzOffers(f *testing.F) {
	f.Add([]byte(goodOffer))
	f.Fuzz(func(t *testing.T, text []byte) {
		if o, err := readOffer(text); err == nil {
			require.NotZero(t, len(o.video)+len(o.audio))
			require.NotContains(t, o.text, "\na=candidate:")
		}
	})
}
