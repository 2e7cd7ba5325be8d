package library

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

type fixedList struct{ reply *pb.ListRecordersResponse }

func (l *fixedList) ListRecorders(context.Context, *pb.ListRecordersRequest) (*pb.ListRecordersResponse, error) {
	return l.reply, nil
}

func TestARevokedRecorderIsNotUsedThoughItIsTheLastOrANodeStillListsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listed := &pb.ListRecordersResponse{Recorders: []*pb.Recorder{{Name: "stolen", LinkAddress: "stolen.invalid:1"}}}
		ledger := &fixedList{}
		client := NewClient(proof.Key{}, identity.New(), ledger)
		after := func(reply *pb.ListRecordersResponse) []string {
			ledger.reply = reply
			addresses, _ := client.Addresses(t.Context(), "news")
			time.Sleep(2 * rosterTimeout)
			synctest.Wait()
			return addresses
		}
		require.Len(t, after(listed), 1)
		require.Len(t, after(&pb.ListRecordersResponse{}), 1, "the node has just started")
		require.Empty(t, after(&pb.ListRecordersResponse{Revoked: []string{"stolen"}}))
		require.Empty(t, after(listed))
	})
}
