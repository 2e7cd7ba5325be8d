package library_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// hearing lists one recorder, which is present in its first few answers.
type hearing struct {
	address string
	answers int
}

func (h *hearing) ListRecorders(context.Context, *pb.ListRecordersRequest) (*pb.ListRecordersResponse, error) {
	h.answers--
	return &pb.ListRecordersResponse{Recorders: []*pb.Recorder{{Name: "one", LinkAddress: h.address, Absent: h.answers < 0, PresentMs: 1e9}}}, nil
}

func TestAClientIsCutOffOnlyFromAnOwnerThatTheLedgerGoesOnHearing(t *testing.T) {
	for name, c := range map[string]struct {
		reached, cutOff bool
		answers         int
	}{"it is reached": {reached: true, answers: 2}, "it is absent": {}, "it has just died": {answers: 1}, "it is heard": {answers: 2, cutOff: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewTLSServer(http.NotFoundHandler())
			defer server.Close()
			transport := server.Client().Transport.(*http.Transport)
			if !c.reached {
				transport.TLSClientConfig.ServerName = "another.test"
			}
			client := library.Client{Transport: transport, Ledger: &hearing{server.Listener.Addr().String(), c.answers}}
			require.Equal(t, c.cutOff, client.CutOff(t.Context(), news.Name))
		})
	}
}
