package manage

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

type ledgerWithNews struct {
	tombolav1connect.LedgerServiceClient
}

func (ledgerWithNews) ListChannels(context.Context, *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
	news, recorded := recordingtest.News, &pb.ChannelSettings{Recording: &pb.RecordingSettings{SinceUnixMs: 1}}
	return &pb.ListChannelsResponse{Channels: []*pb.Channel{{Account: news.Account, Name: news.Name, CreationId: news.CreationID, Settings: recorded}}}, nil
}

func TestItsOwnerCanDeleteADamagedRecording(t *testing.T) {
	store := recordingtest.NewStore(t)
	id := recordingtest.Begin(t, store, recordingtest.News, 1).Write("s.").Manifest.ID
	pack := filepath.Join(store.Folder, recordingtest.News.Prefix(), "fffffffe/fffffffe.pack")
	require.NoError(t, os.Truncate(pack, 100))
	admin := Client{
		liveness: new(liveness),
		Client:   &client.Client{LedgerServiceClient: ledgerWithNews{}},
		Recorded: recordingtest.Serve(t, recordingtest.Handler(recordingtest.NewLibrary(store, store, nil), proof.RoleAdmin)),
	}
	_, err := admin.DeleteRecording(t.Context(), "", id)
	require.NoError(t, err)
	require.NoFileExists(t, pack)
}
