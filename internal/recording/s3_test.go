package recording_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/s3server"
	"github.com/tombola-live/tombola/internal/recording"
)

// A frontEnd stands between a recorder and MinIO.
type frontEnd func(w http.ResponseWriter, r *http.Request, minio http.Handler)

// An s3World has a store that is reached through a front end, and an admin's client that is not.
type s3World struct {
	*testing.T
	store  *recording.Store
	admin  *s3.Client
	bucket *string
}

func newS3World(t *testing.T, locked bool, front frontEnd) s3World {
	endpoint := startS3(t)
	w := s3World{T: t, bucket: new("video"), admin: s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(s3server.Key.AccessKey, s3server.Key.SecretKey, ""),
	})}
	_, err := w.admin.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: w.bucket, ObjectLockEnabledForBucket: &locked})
	require.NoError(t, err)
	target, _ := url.Parse(endpoint)
	minio := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { front(w, r, minio) }))
	t.Cleanup(server.Close)
	w.store, err = claim(t, "s3://video?endpoint="+server.URL, s3server.Key, network.Key())
	require.NoError(t, err)
	return w
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func refusing(status int, code string, chosen func(*http.Request) bool) frontEnd {
	return func(w http.ResponseWriter, r *http.Request, minio http.Handler) {
		if chosen(r) {
			refuse(w, status, code)
		} else {
			minio.ServeHTTP(w, r)
		}
	}
}

func (w s3World) keepVersions() {
	_, err := w.admin.PutBucketVersioning(w.Context(), &s3.PutBucketVersioningInput{
		Bucket: w.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(w, err)
}

// versions returns all that recordings have, hidden or not.
func (w s3World) versions() []types.ObjectVersion {
	listed, err := w.admin.ListObjectVersions(w.Context(), &s3.ListObjectVersionsInput{Bucket: w.bucket, Prefix: new(recording.RecordingsPrefix)})
	require.NoError(w, err)
	return listed.Versions
}

func TestAStoreWorksBehindAProxyThatCompressesAndIgnoresRanges(t *testing.T) {
	t.Parallel()
	var w s3World
	w = newS3World(t, false, func(answer http.ResponseWriter, r *http.Request, minio http.Handler) {
		r.Header.Set("Accept-Encoding", "identity;q=0.5")
		if r.Method != http.MethodGet {
			minio.ServeHTTP(answer, r)
			return
		}
		plain := httptest.NewRecorder()
		minio.ServeHTTP(plain, r)
		status, body := plain.Code, io.Reader(plain.Body)
		if status == http.StatusPartialContent {
			whole, err := w.admin.GetObject(r.Context(), &s3.GetObjectInput{Bucket: w.bucket, Key: new(strings.TrimPrefix(r.URL.Path, "/video/"))})
			if err != nil {
				panic(err)
			}
			defer whole.Body.Close()
			status, body = http.StatusOK, whole.Body
		}
		answer.Header().Set("Content-Encoding", "gzip")
		answer.WriteHeader(status)
		compressed := gzip.NewWriter(answer)
		defer compressed.Close()
		_, _ = io.Copy(compressed, body)
	})
	recordPacks(t, w.store, 3)
	requireEntries(t, w.store, first, 3)
}

func TestADeletionErasesEveryVersionThoughTheyCannotBeListed(t *testing.T) {
	for code, status := range map[string]int{"AccessDenied": http.StatusForbidden, "NotImplemented": http.StatusNotImplemented} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			w := newS3World(t, false, refusing(status, code, func(r *http.Request) bool { return r.URL.Query().Has("versions") }))
			recordPacks(t, w.store, 2)
			w.keepVersions()
			copied := w.versions()[0].Key
			for range 2 {
				_, err := w.admin.CopyObject(t.Context(), &s3.CopyObjectInput{
					Bucket: w.bucket, Key: copied, CopySource: new("video/" + *copied), MetadataDirective: types.MetadataDirectiveReplace,
				})
				require.NoError(t, err)
			}
			require.NoError(t, w.store.Delete(t.Context(), first))
			require.Len(t, w.versions(), 1, "only the tombstone is left")
		})
	}
}

func TestADeletionErasesVersionsThatAMarkerHides(t *testing.T) {
	t.Parallel()
	w := newS3World(t, false, refusing(0, "", func(*http.Request) bool { return false }))
	w.keepVersions()
	recordPacks(t, w.store, 3)
	_, err := w.admin.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: w.bucket, Key: w.versions()[2].Key})
	require.NoError(t, err)
	require.NoError(t, w.store.Delete(t.Context(), first))
	require.Len(t, w.versions(), 1)
}

func TestADeletionFailsUntilTheKeyMayDeleteVersions(t *testing.T) {
	t.Parallel()
	var allowed atomic.Bool
	w := newS3World(t, false, refusing(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return r.URL.Query().Has("versionId") && !allowed.Load() }))
	w.keepVersions()
	recordPacks(t, w.store, 2)
	for range 2 {
		require.ErrorIs(t, w.store.Delete(t.Context(), first), recording.ErrKept)
	}
	allowed.Store(true)
	require.NoError(t, w.store.Delete(t.Context(), first))
	require.NoError(t, w.store.Kept(first))
	require.Len(t, w.versions(), 1)
}

func TestABucketWithObjectLockRecordsAndErasesWhatIsNoLongerLocked(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	w := newS3World(t, true, refusing(http.StatusBadRequest, "InvalidRequest", func(r *http.Request) bool {
		return r.Method == http.MethodPut && r.Header.Get("Content-Md5") == "" // as AWS does
	}))
	require.NoError(t, w.store.MarkLive(ctx, first))
	recordPacks(t, w.store, 3)
	requireEntries(t, w.store, first, 3)
	hold := func(key *string, status types.ObjectLockLegalHoldStatus) {
		_, err := w.admin.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{Bucket: w.bucket, Key: key, LegalHold: &types.ObjectLockLegalHold{Status: status}})
		require.NoError(t, err)
	}
	held := w.versions()[1].Key
	hold(held, types.ObjectLockLegalHoldStatusOn)
	hold(new("v1/live/kestrel.demo.0000000000000007.00000001"), types.ObjectLockLegalHoldStatusOn)

	require.NoError(t, w.store.UnmarkLive(ctx, first))
	live, err := w.store.Live(ctx)
	require.NoError(t, err)
	require.Empty(t, live)
	require.ErrorIs(t, w.store.Delete(ctx, first), recording.ErrKept)
	require.Len(t, w.versions(), 2, "the tombstone, and the pack that is held")
	hold(held, types.ObjectLockLegalHoldStatusOff)
	require.NoError(t, w.store.Delete(ctx, first))
	require.Len(t, w.versions(), 1)
}

func TestAnArchivedRecordingHasADateAndCanBeErased(t *testing.T) {
	t.Parallel()
	var archived atomic.Bool
	w := newS3World(t, false, refusing(http.StatusForbidden, "InvalidObjectState", func(r *http.Request) bool {
		return archived.Load() && r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".pack")
	}))
	recordPacks(t, w.store, 2)
	archived.Store(true)
	_, err := w.store.Head(t.Context(), first)
	require.ErrorIs(t, err, recording.ErrInaccessible)
	tip, err := w.store.Newest(t.Context(), first.Channel)
	require.NoError(t, err)
	require.True(t, tip.Closed())
	require.WithinDuration(t, time.Now(), time.UnixMilli(int64(tip.Written)), time.Hour)
	require.NoError(t, w.store.Delete(t.Context(), first))
	require.Len(t, w.versions(), 1)
}
