package recording_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/s3server"
	"github.com/tombola-live/tombola/internal/recording"
)

func TestABucketWithVersioningKeepsNothingOfADeletedRecording(t *testing.T) {
	ctx, endpoint := t.Context(), startS3(t)
	admin := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(s3server.Key.AccessKey, s3server.Key.SecretKey, ""),
	})
	store, err := claim(t, s3server.URL(endpoint), s3server.Key, network.Key())
	require.NoError(t, err)
	unversioned := nextPack(recording.Begin(first, false), 2, false)
	require.NoError(t, store.Write(ctx, unversioned))
	_, err = admin.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: new(s3server.Bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	require.NoError(t, store.Write(ctx, nextPack(unversioned.Tip, 2, true)))

	require.NoError(t, store.Delete(ctx, first))
	left, err := admin.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: new(s3server.Bucket), Prefix: new("kestrel/" + recording.RecordingsPrefix)})
	require.NoError(t, err)
	require.Len(t, left.Versions, 1, "only the tombstone is left")
	require.Empty(t, left.DeleteMarkers)
}
