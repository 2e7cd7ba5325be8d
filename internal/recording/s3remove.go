package recording

import (
	"context"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Remove takes every version. In a bucket with versioning, a deletion by key alone only hides them behind a marker.
func (b *bucket) Remove(ctx context.Context, key string) error {
	if strings.HasSuffix(key, "/") {
		return nil // A prefix goes with its last object.
	}
	key = b.prefix + key
	object, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &key})
	if statusOf(err) == http.StatusNotFound {
		return fs.ErrNotExist
	} else if err != nil {
		return err
	}
	// With no marker, the key stays listed until its bytes are gone, so a deletion that is interrupted is repeated.
	if object.VersionId != nil {
		if err := b.removeVersions(ctx, key); !keepsVersions(err) {
			return err
		}
	}
	deleted, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &key})
	if err != nil || !aws.ToBool(deleted.DeleteMarker) {
		return err
	}
	if err = b.removeVersions(ctx, key); keepsVersions(err) {
		b.warnOfVersions.Do(func() {
			slog.Warn("the bucket keeps deleted video as old versions; let the key list and delete versions, or have the bucket expire them", "error", err)
		})
		return nil
	}
	return err
}

// keepsVersions reports a refusal by the key's policy, or by a lock on the object.
func keepsVersions(err error) bool {
	return statusOf(err) == http.StatusForbidden || codeOf(err) == "InvalidRequest"
}

// removeVersions takes the markers last, so that nothing which they hid comes back.
func (b *bucket) removeVersions(ctx context.Context, key string) error {
	listed, err := b.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: &key})
	if err != nil {
		return err
	}
	var deletions []*s3.DeleteObjectInput
	for _, version := range slices.Backward(listed.Versions) {
		deletions = append(deletions, &s3.DeleteObjectInput{Bucket: &b.name, Key: version.Key, VersionId: version.VersionId})
	}
	for _, marker := range listed.DeleteMarkers {
		deletions = append(deletions, &s3.DeleteObjectInput{Bucket: &b.name, Key: marker.Key, VersionId: marker.VersionId})
	}
	for _, deletion := range deletions {
		if *deletion.Key != key {
			continue
		}
		if _, err := b.client.DeleteObject(ctx, deletion); err != nil {
			return err
		}
	}
	return nil
}
