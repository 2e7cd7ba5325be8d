package othercells_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/othercells"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A site has gateways in cell 1, and a public one in cell 0. Only the channel "far" is in cell 1.
type site struct {
	t        *testing.T
	root     *identity.Identity
	gateways []*v1.Gateway
	links    map[string]*httptest.Server
	url      string
	memory   *budget.Budget
	// searches counts those for imported keys.
	searches atomic.Int32
}

// A view is one gateway's registry.
type view struct {
	*site
	farIsElsewhere bool
}

func (v view) FindElsewhere(_ context.Context, channel string) (uint32, bool) {
	return 1, v.farIsElsewhere && channel == "far"
}

func (v view) GatewaysOf(uint32) []*v1.Gateway { return slices.Clone(v.gateways) }

func (s *site) proxy(name string, farIsElsewhere bool) (*othercells.Proxy, *identity.Identity) {
	id := identity.Issue(s.root.Signer, proof.RoleGateway, name)
	return othercells.New(s.root.Key(), id, view{s, farIsElsewhere}, s.memory, func(*http.Request, string, int) error { return nil }), id
}

func newSite(t *testing.T, hasMissedAMove bool, serve func(name string, w http.ResponseWriter, r *http.Request)) *site {
	s := &site{t: t, memory: budget.New(8 << 20), root: identity.New(), links: map[string]*httptest.Server{}}
	for _, name := range []string{"a", "b"} {
		proxy, id := s.proxy(name, hasMissedAMove)
		own := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(name, w, r) })
		link := httptest.NewUnstartedServer(proxy.WithPassed(peers.WithForwarded(http.NotFoundHandler(), own), own))
		link.EnableHTTP2, link.TLS = true, id.ServerTLS(s.root.Key(), "h2")
		link.StartTLS()
		t.Cleanup(link.Close)
		s.links[name], s.gateways = link, append(s.gateways, &v1.Gateway{Name: name, Url: "http://" + name, LinkAddress: link.Listener.Addr().String()})
	}
	proxy, _ := s.proxy("front", true)
	front := httptest.NewServer(proxy.Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "front") })))
	t.Cleanup(front.Close)
	s.url = front.URL
	return s
}

func (s *site) call(method, path string, body io.Reader) (status int, answer string) {
	request, err := http.NewRequest(method, s.url+path, body)
	require.NoError(s.t, err)
	request.Header.Set("Authorization", "Bearer far.secret")
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, string(text)
}

func (s *site) stop(name string) {
	s.links[name].CloseClientConnections()
	s.links[name].Close()
}

func echo(name string, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s %s", name, r.URL.RequestURI(), body)
}

func TestOnlyRequestsAboutAnotherCellsChannelArePassedOn(t *testing.T) {
	s := newSite(t, false, echo)
	for _, path := range []string{"/hls/far/index.m3u8?_HLS_msn=3", "/t/token/hls/far/0.ts", "/vod/far/index.m3u8", "/watch/far", "/embed/far", "/vod/far/a%2Fb.ts", push.PathClock} {
		_, answer := s.call(http.MethodGet, path, nil)
		require.Equal(t, path+" ", answer[2:])
	}
	for _, path := range []string{"/hls/near/index.m3u8", "/t/far/hls/near/0.ts", "/live/far.secret/0.ts", "/watch/near", "/embed/far/player.js", "/"} {
		_, answer := s.call(http.MethodGet, path, nil)
		require.Equal(t, "front", answer, path)
	}
}

func TestASenderKeepsToOneGatewayUntilThatFailsOrNamesAnother(t *testing.T) {
	s := newSite(t, false, func(name string, w http.ResponseWriter, r *http.Request) {
		w.Header().Set(push.HeaderElsewhere, r.URL.Query().Get("advise"))
		echo(name, w, r)
	})
	send := func(query string) string {
		_, answer := s.call(http.MethodPost, push.PathSegment+query, strings.NewReader("video"))
		require.True(t, strings.HasSuffix(answer, " video"), answer)
		return answer[:1]
	}
	first := send("")
	other := map[string]string{"a": "b", "b": "a"}[first]
	require.Equal(t, first, send("?advise=http://"+other))
	require.Equal(t, other, send(""))
	s.stop(other)
	s.call(http.MethodPost, push.PathClock, nil) // It may meet the closed connection.
	require.Equal(t, first, send(""))
}

func TestAViewerIsAnsweredByWhicheverGatewayCan(t *testing.T) {
	for _, unfit := range []string{"a", "b"} {
		s := newSite(t, false, func(name string, w http.ResponseWriter, r *http.Request) {
			if name == unfit {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			echo(name, w, r)
		})
		status, _ := s.call(http.MethodGet, "/hls/far/index.m3u8", nil)
		require.Equal(t, http.StatusOK, status)
	}
}

func TestASenderIsRefusedBeforeItsSegmentEnds(t *testing.T) {
	s := newSite(t, false, func(_ string, w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	refusal := func() int {
		body, sending := io.Pipe()
		defer sending.Close()
		go func() { _, _ = sending.Write([]byte("video")) }()
		status, _ := s.call(http.MethodPost, push.PathSegment, body)
		return status
	}
	require.Equal(t, http.StatusForbidden, refusal())
	s.stop("a")
	s.stop("b")
	for range 3 {
		require.Equal(t, http.StatusServiceUnavailable, refusal())
	}
}

func TestGatewaysThatDisagreeOnAChannelsCellDoNotPassItRoundForEver(t *testing.T) {
	status, answer := newSite(t, true, echo).call(http.MethodGet, "/hls/far/index.m3u8", nil)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, answer, "moving to another cell")
}

func TestOnlyAGatewayMayNameAClientsAddress(t *testing.T) {
	s := newSite(t, false, func(_ string, w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) })
	ask := func(config *tls.Config) (int, string) {
		request, err := http.NewRequest(http.MethodGet, s.links["a"].URL+"/other-cell/hls/far/index.m3u8", nil)
		require.NoError(t, err)
		request.Header.Set("Tombola-Client", "192.0.2.1:1")
		transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(text)
	}
	status, _ := ask(identity.New().ClientTLS(s.root.Key(), proof.RoleGateway, "h2"))
	require.Equal(t, http.StatusForbidden, status)
	_, address := ask(identity.Issue(s.root.Signer, proof.RoleGateway, "c").ClientTLS(s.root.Key(), proof.RoleGateway, "h2"))
	require.Equal(t, "192.0.2.1:1", address)
}

const chosenKey = "near.a-secret-that-its-owner-chose"

func (view) IsStreamKey(channel, key string) bool { return channel == "near" && key == chosenKey }

func (v view) FindImportedKey(context.Context, proof.Hash) (string, bool) {
	v.searches.Add(1)
	return "", true
}

func TestAChannelsOwnKeyCausesNoSearchOfTheLedger(t *testing.T) {
	s := newSite(t, false, nil)
	send := func(key string) {
		request, err := http.NewRequest(http.MethodPost, s.url+push.PathSegment, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+key)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	send(chosenKey)
	require.Zero(t, s.searches.Load())
	send(chosenKey + "-not")
	require.EqualValues(t, 1, s.searches.Load())
}
