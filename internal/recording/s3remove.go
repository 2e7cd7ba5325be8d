package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// In a bucket with versioning, a deletion by key only hides an object behind a marker. So objects are deleted by their version IDs.
// One that the bucket refuses to delete gets no marker. It stays listed, so each sweep tries again until its lock has expired.

// nullVersion is the ID of an object that was written while versioning was off.
const nullVersion = "null"

func (b *bucket) noteVersion(id *string) {
	if cmp.Or(aws.ToString(id), nullVersion) != nullVersion {
		b.versioned.Store(true)
	}
}

func (b *bucket) Remove(ctx context.Context, key string) error {
	err := b.removeListed(ctx, key)
	if strings.HasSuffix(key, "/") && b.versioned.Load() && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return b.removeHidden(ctx, key)
	}
	return err
}

// removeListed deletes the versions of a key, newest first, until listings no longer show it. It needs no right to list versions.
func (b *bucket) removeListed(ctx context.Context, key string) error {
	for removed := ""; ; {
		object, err := b.stat(ctx, key)
		switch {
		case errors.Is(err, fs.ErrNotExist) && removed != "":
			return nil
		case errors.Is(err, fs.ErrNotExist):
			return err
		case !b.versioned.Load():
			return b.removeByKey(ctx, key)
		case err != nil: // An object that cannot be read may still be deleted.
			return b.removeVersions(ctx, key, func(listed string, _ bool) bool { return listed == key })
		}
		version := cmp.Or(aws.ToString(object.VersionId), nullVersion)
		if version == removed {
			return fmt.Errorf("the bucket still has version %s of %s, which it has deleted", version, key)
		}
		_, err = b.delete(ctx, key, &version)
		switch removed = version; {
		case isRefusal(err) && aws.ToInt64(object.ContentLength) == 0: // It has nothing to erase, so hiding it will do.
			_, err = b.delete(ctx, key, nil)
			return err
		case statusOf(err) == http.StatusNotImplemented: // Some services give version IDs, and keep no versions.
			return b.removeByKey(ctx, key)
		case err != nil:
			return err
		}
	}
}

// removeByKey is for a bucket that is not known to keep versions.
func (b *bucket) removeByKey(ctx context.Context, key string) error {
	deleted, err := b.delete(ctx, key, nil)
	// A marker with the null ID has replaced the object, as it does while versioning is suspended.
	if err != nil || !aws.ToBool(deleted.DeleteMarker) || aws.ToString(deleted.VersionId) == nullVersion {
		return err
	}
	b.versioned.Store(true)
	return b.removeVersions(ctx, key, func(listed string, _ bool) bool { return listed == key })
}

// removeHidden deletes the old versions and the markers under a prefix, such as a lifecycle rule or an earlier release has left.
func (b *bucket) removeHidden(ctx context.Context, prefix string) error {
	err := b.removeVersions(ctx, prefix, func(_ string, visible bool) bool { return !visible })
	if isRefusal(err) && errors.Is(err, errVersionsUnlisted) {
		return nil // Remove hides no video itself without saying so.
	}
	return err
}

var errVersionsUnlisted = errors.New("the bucket's old versions cannot be listed")

// removeVersions deletes the chosen ones under a prefix. It takes the markers last, so that nothing which they hid comes back.
func (b *bucket) removeVersions(ctx context.Context, prefix string, chosen func(key string, visible bool) bool) error {
	type version struct {
		key string
		id  *string
	}
	var objects, markers []version
	request := &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: new(b.prefix + prefix), EncodingType: types.EncodingTypeUrl}
	for more := true; more; {
		page, err := b.client.ListObjectVersions(ctx, request)
		if err != nil {
			return fmt.Errorf("%w: %w", errVersionsUnlisted, asRefusal(err))
		}
		add := func(to *[]version, listed, id *string, visible bool) {
			if rest, under := strings.CutPrefix(decodeKey(listed, page.EncodingType), *request.Prefix); under && chosen(prefix+rest, visible) {
				*to = append(*to, version{prefix + rest, id})
			}
		}
		for _, v := range page.Versions {
			add(&objects, v.Key, v.VersionId, v.IsLatest == nil || *v.IsLatest)
		}
		for _, m := range page.DeleteMarkers {
			add(&markers, m.Key, m.VersionId, false)
		}
		more, request.KeyMarker, request.VersionIdMarker = aws.ToBool(page.IsTruncated), new(decodeKey(page.NextKeyMarker, page.EncodingType)), page.NextVersionIdMarker
	}
	for _, v := range append(objects, markers...) {
		if _, err := b.delete(ctx, v.key, v.id); err != nil {
			return err
		}
	}
	return nil
}

// delete succeeds if another recorder has been first.
func (b *bucket) delete(ctx context.Context, key string, version *string) (*s3.DeleteObjectOutput, error) {
	deleted, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + key), VersionId: version})
	if statusOf(err) == http.StatusNotFound {
		return new(s3.DeleteObjectOutput), nil
	}
	return deleted, asRefusal(err)
}
