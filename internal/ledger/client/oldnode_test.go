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

// An oldNode has only GetRetention, at its plain path, and says yes to anything.
type oldNode struct {
	tombolav1connect.UnimplementedLibraryServiceHandler
	answers int
}

func (n *oldNode) GetRetention(context.Context, *pb.GetRetentionRequest) (*pb.GetRetentionResponse, error) {
	n.answers++
	return &pb.GetRetentionResponse{}, nil
}

func (n *oldNode) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := tombolav1connect.NewLibraryServiceHandler(n)
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, r)
	return w.Result(), nil
}

func TestAnOldNodeDoesNothingOfARequestWithANewField(t *testing.T) {
	node := new(oldNode)
	ledger := tombolav1connect.NewLibraryServiceClient(newRouter(node, func() []string { return []string{"a"} }), "https://ledger",
		append(options(), connect.WithInterceptors(connect.UnaryInterceptorFunc(avoidOldNodes)))...)

	_, err := ledger.GetRetention(t.Context(), &pb.GetRetentionRequest{Channel: "news", OrdersFromBroadcast: new(uint64(1))})
	require.ErrorContains(t, err, "lacks orders_from_broadcast; upgrade every node")
	require.Zero(t, node.answers)

	_, err = ledger.GetRetention(t.Context(), &pb.GetRetentionRequest{Channel: "news"})
	require.NoError(t, err)
	require.Equal(t, 1, node.answers)

	_, err = ledger.CommitTakedowns(t.Context(), &pb.CommitTakedownsRequest{})
	require.ErrorContains(t, err, "lacks the call CommitTakedowns")
}
