package keptsources

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

// A site is four recorders in two zones. Its lists are in the order that news has for them.
type site struct {
	*world
	client    *Client
	recorders []*v1.Recorder
	keepers   []*Keeper
	handlers  []http.HandlerFunc
}

func newSite(t *testing.T, role proof.Role, diskBytes int64) *site {
	s := &site{world: newWorld(t), client: &Client{Library: new(library.Client)}}
	for i := range 4 {
		s.recorders = append(s.recorders, &v1.Recorder{Name: fmt.Sprint("recorder-", i), Zone: fmt.Sprint("zone-", i/2), KeepsSources: true})
	}
	s.recorders = recording.Order(s.recorders, news.Name)
	for i, r := range s.recorders {
		s.keepers = append(s.keepers, s.openKeeper(t.TempDir(), diskBytes))
		s.handlers = append(s.handlers, s.keepers[i].Handler(func(*http.Request) proof.Role { return role }))
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.handlers[i](w, r) }))
		t.Cleanup(server.Close)
		r.LinkAddress, s.client.Library.Transport = server.Listener.Addr().String(), server.Client().Transport.(*http.Transport)
	}
	s.client.Library.Recorders = func(context.Context) ([]*v1.Recorder, error) { return s.recorders, nil }
	s.client.keepers.Store(&s.recorders)
	return s
}

// replace gives a recorder a new process, with an empty disk.
func (s *site) replace(i int, role proof.Role) {
	s.keepers[i] = s.openKeeper(s.t.TempDir(), s.keepers[i].DiskBytes)
	s.handlers[i] = s.keepers[i].Handler(func(*http.Request) proof.Role { return role })
}

var someSource = segment{1, 1, 2}

func (s *site) keep(data []byte) error {
	return s.client.Keep(s.t.Context(), new(someSource.header(news, anyTerms, someSource.data())), data)
}

// holders returns the zones of the recorders that have any video.
func (s *site) holders() (zones []string) {
	for i, k := range s.keepers {
		if bytes, _ := k.disk.usage(); bytes > 0 {
			zones = append(zones, s.recorders[i].Zone)
		}
	}
	return zones
}

func failing(w http.ResponseWriter, _ *http.Request) { http.Error(w, "down", http.StatusBadGateway) }

func hanging(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func TestASourceGoesToTwoZonesAndPastRecordersThatFail(t *testing.T) {
	s := newSite(t, proof.RoleGateway, 1<<20)
	require.NoError(t, s.keep(someSource.data()))
	require.Subset(t, s.holders(), []string{"zone-0", "zone-1"})

	s = newSite(t, proof.RoleGateway, 1<<20)
	s.handlers[0], s.handlers[1] = hanging, failing
	require.NoError(t, s.keep(someSource.data()))
	require.Len(t, s.holders(), 2)

	s = newSite(t, proof.RoleGateway, 1<<20)
	s.handlers[0], s.handlers[1], s.handlers[2] = failing, failing, failing
	require.NoError(t, s.keep(someSource.data()), "one disk is better than none")
	require.Len(t, s.holders(), 1)
}

func TestASourceGoesToTwoZonesWhicheverRecorderFails(t *testing.T) {
	for down := range 4 {
		s := newSite(t, proof.RoleGateway, 1<<20)
		s.handlers[down] = failing
		require.NoError(t, s.keep(someSource.data()))
		require.Subset(t, s.holders(), []string{"zone-0", "zone-1"})
	}
}

func TestARecorderThatHasRestartedWithoutTheLedgerIsStillAsked(t *testing.T) {
	s := newSite(t, proof.RoleGateway, 1<<20)
	s.client.keepers.Store(nil)
	for _, r := range s.recorders {
		r.KeepsSources = false // So the last release says until its first feed.
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	s.client.Run(stopped)
	require.NoError(t, s.keep(someSource.data()))
}

func TestOnlyAWantOfRoomEverywhereIsFinal(t *testing.T) {
	s := newSite(t, proof.RoleGateway, 1)
	require.ErrorIs(t, s.keep(someSource.data()), ErrNoRoom)
	s.handlers[1] = failing
	require.ErrorContains(t, s.keep(someSource.data()), "down")
}

func TestARecorderTakesOnlyTrueSourcesFromGateways(t *testing.T) {
	s := newSite(t, proof.RoleGateway, 1<<20)
	require.ErrorContains(t, s.keep(segment{1, 1, 3}.data()), "not the source that was signed")
	require.ErrorContains(t, s.keep(nil), "damaged")
	outside := someSource.header(recording.Channel{Account: "../..", Name: news.Name}, anyTerms, someSource.data())
	require.ErrorContains(t, s.client.Keep(t.Context(), &outside, someSource.data()), "damaged")
	require.Empty(t, s.holders())

	require.ErrorContains(t, newSite(t, proof.RoleIngest, 1<<20).keep(someSource.data()), "only a gateway")
}

func TestAFlushStoresWhatItCanAndCountsTheRest(t *testing.T) {
	s := newSite(t, proof.RoleAdmin, 1<<20)
	s.record("1g1")
	s.give(s.keepers[2], someSource, anyTerms)
	s.give(s.keepers[3], segment{1, 9, 18}, anyTerms)
	s.handlers[0] = failing
	require.Equal(t, Backlog{Waiting: 1, Silent: []string{s.recorders[0].Name}}, s.flush(cell{Recorders: s.recorders}))
	require.Equal(t, map[segment]uint32{someSource: 1}, s.stored())
}

// A cell answers with its list, unless that is empty.
type cell struct {
	Recorders         []*v1.Recorder
	EverSeen, Revoked []string
}

func (c cell) ListRecorders(context.Context, *v1.ListRecordersRequest) (*v1.ListRecordersResponse, error) {
	if c.Recorders == nil {
		return nil, io.EOF
	}
	return &v1.ListRecordersResponse{Recorders: c.Recorders, EverSeen: c.EverSeen, Revoked: c.Revoked}, nil
}

func (s *site) flush(cells ...cell) Backlog {
	byNumber := map[uint32]library.RecorderLister{}
	for i, c := range cells {
		byNumber[uint32(i)] = c
	}
	return Flush(s.t.Context(), s.client.Library.Transport, byNumber, library.Recording{Channel: news, ID: s.tip.Manifest.ID})
}

func TestAFlushAsksEveryCellAndNamesEachRecorderThatDidNotAnswer(t *testing.T) {
	s := newSite(t, proof.RoleAdmin, 1<<20)
	s.record("1g1")
	s.give(s.keepers[3], segment{1, 9, 18}, anyTerms)
	backlog := s.flush(
		cell{Recorders: s.recorders[:2], EverSeen: []string{"dead", "retired", s.recorders[0].Name, s.recorders[3].Name}},
		cell{Recorders: s.recorders[2:], Revoked: []string{"retired"}},
		cell{})
	require.Equal(t, Backlog{Waiting: 1, Silent: []string{"dead", "the recorders of cell 2"}}, backlog)
}

func TestAFlushThatRunsOutOfTimeCountsAllThatIsLeft(t *testing.T) {
	s := newSite(t, proof.RoleAdmin, 1<<20)
	s.record("1g1")
	s.give(s.keepers[0], someSource, anyTerms)
	s.store.Objects = hookedObjects{s.store.Objects, func() error { return context.DeadlineExceeded }}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	request := httptest.NewRequestWithContext(over, http.MethodPost, WaitingPath, strings.NewReader(`{"channel": {"Account": "acme", "Name": "news", "CreationID": 7}}`))
	reply := httptest.NewRecorder()
	s.handlers[0](reply, request)
	require.Equal(t, "1\n", reply.Body.String())
}
