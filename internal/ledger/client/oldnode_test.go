package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// An oldNode has only UpdateChannel, at its plain path, and says yes to anything.
type oldNode struct {
	tombolav1connect.UnimplementedLedgerServiceHandler
	updates int
}

func (n *oldNode) UpdateChannel(context.Context, *pb.UpdateChannelRequest) (*pb.Channel, error) {
	n.updates++
	return &pb.Channel{}, nil
}

func (n *oldNode) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := tombolav1connect.NewLedgerServiceHandler(n)
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, r)
	return w.Result(), nil
}

func TestAnOldNodeDoesNothingOfARequestWithANewField(t *testing.T) {
	node := new(oldNode)
	ledger := tombolav1connect.NewLedgerServiceClient(newRouter(node, func() []string { return []string{"a"} }), "https://ledger",
		append(options(), connect.WithInterceptors(connect.UnaryInterceptorFunc(avoidOldNodes)))...)

	_, err := ledger.UpdateChannel(t.Context(), &pb.UpdateChannelRequest{End: true, AdoptCreation: new(uint64(1))})
	require.ErrorContains(t, err, "lacks adopt_creation; upgrade every node")
	require.Zero(t, node.updates)

	_, err = ledger.UpdateChannel(t.Context(), &pb.UpdateChannelRequest{End: true})
	require.NoError(t, err)
	require.Equal(t, 1, node.updates)

	_, err = ledger.Resume(t.Context(), &pb.ResumeRequest{})
	require.ErrorContains(t, err, "lacks the call Resume")
}
