package ledger_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/proof"
)

func TestFieldsThatTheBuildDoesNotKnowAreNotStored(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	settings, rung := &pb.ChannelSettings{}, &pb.Profile{Name: "low", Height: 240, Kbps: 200}
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 7000))
	settings.ProtoReflect().SetUnknown(unknown)
	rung.ProtoReflect().SetUnknown(unknown)
	created := must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{
		Name: "show", Account: "acme", StreamKeyHash: make([]byte, 32), Settings: settings, Ladder: []*pb.Profile{rung},
	}))
	require.Less(t, proto.Size(created), 1000)
	updated := must(n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "show", Settings: settings, Ladder: []*pb.Profile{rung}}))
	require.Less(t, proto.Size(updated), 1000)
}

func TestAnOwnerThatReadsNoAnswersHoldsOnlyTwo(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for i := range 50 { // Their list is longer than net/http's buffer.
		must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: fmt.Sprint("show-", i), Account: "acme", StreamKeyHash: make([]byte, 32)}))
	}
	deaf := &http.Transport{
		TLSClientConfig: n.owner.ClientTLS(n.public.Key, proof.RoleLedger, "h2"), ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
	}
	defer deaf.CloseIdleConnections()
	list := func(ctx context.Context) (*http.Response, error) {
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+n.leader().Address+api.LedgerServiceListChannelsProcedure, strings.NewReader(`{"account":"acme"}`)))
		request.Header.Set("Content-Type", "application/json")
		return deaf.RoundTrip(request)
	}
	var unread []io.Closer
	n.until(func() bool { // The leader may change meanwhile.
		response := must(list(n.ctx)) //nolint:bodyclose // It is closed in either case.
		if response.StatusCode == http.StatusOK {
			unread = append(unread, response.Body)
			t.Cleanup(func() { response.Body.Close() })
		} else {
			response.Body.Close()
		}
		return len(unread) == 2
	})
	brief, cancel := context.WithTimeout(n.ctx, 500*time.Millisecond)
	defer cancel()
	if response, err := list(brief); err == nil {
		defer response.Body.Close()
		require.NotEqual(t, http.StatusOK, response.StatusCode, "a third answer was made")
	}
	must(n.admin.ListChannels(n.ctx, &pb.ListChannelsRequest{Account: "acme"}))
	must(n.operator.GetOperator(n.ctx, &pb.GetOperatorRequest{Operator: "op"}))

	require.NoError(t, unread[0].Close())
	require.Len(t, must(n.owner.ListChannels(n.ctx, &pb.ListChannelsRequest{Account: "acme"})).Channels, 50)
}
