package segmenter_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

// A recordedFilm has segments, and their letters for a recordingtest.Writer.
type recordedFilm struct {
	segments [][]byte
	letters  string
}

func (f *recordedFilm) add(data []byte, afterBreak bool) {
	f.segments, f.letters = append(f.segments, data), f.letters+map[bool]string{false: "s", true: "d"}[afterBreak]
}

// clip stores the recording, has a recorder clip all of it, and returns the MP4 that it serves.
func (f *recordedFilm) clip(t *testing.T) (mp4 []byte) {
	store := recordingtest.NewStore(t)
	writer := recordingtest.Begin(t, store, recordingtest.News, 1)
	writer.Ladder, writer.Content = writer.Ladder[:1], func(_ string, entry int) []byte { return f.segments[entry] }
	admin := recordingtest.Serve(t, recordingtest.Handler(recordingtest.NewLibrary(store, store, idleLedger{}), proof.RoleAdmin))
	made, err := admin.NewClip(t.Context(), library.ClipRequest{Recording: writer.Write(f.letters + ".").Name()})
	require.NoError(t, err)
	require.EqualValues(t, len(f.segments), made.Segments)
	request := library.FileRequest{Recording: library.Recording{Channel: recordingtest.News, ID: made.ID}, Name: library.MP4File}
	for size := int64(1); request.Offset < size; request.Offset = int64(len(mp4)) {
		piece, err := admin.File(t.Context(), request, library.AnySize)
		require.NoError(t, err)
		mp4, size = append(mp4, piece.Body...), piece.Size
	}
	return mp4
}

type idleLedger struct{}

func (idleLedger) GetRetention(context.Context, *pb.GetRetentionRequest) (*pb.GetRetentionResponse, error) {
	return &pb.GetRetentionResponse{State: pb.GetRetentionResponse_STATE_CURRENT, NowUnixMs: recordingtest.Written}, nil
}

func (idleLedger) AnnounceRecording(context.Context, *pb.AnnounceRecordingRequest) (*pb.AnnounceRecordingResponse, error) {
	return new(pb.AnnounceRecordingResponse), nil
}
