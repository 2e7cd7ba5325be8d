package recording

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// archivedCode is the answer to a read of an object that is in a storage class such as Glacier.
const archivedCode = "InvalidObjectState"

// A bucket is a prefix of one at an S3 service.
type bucket struct {
	client       *s3.Client
	name, prefix string
	// versioned is set once an answer has shown that the bucket keeps versions.
	versioned atomic.Bool
	// needsMD5 is set once the bucket has taken a write only with one, as Object Lock does. MD5 is too slow to compute for every bucket.
	needsMD5 atomic.Bool
}

func (b *bucket) List(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, _ error) {
	request := &s3.ListObjectsV2Input{
		Bucket: &b.name, Prefix: new(b.prefix + prefix), Delimiter: new("/"), MaxKeys: new(int32(size)),
		EncodingType: types.EncodingTypeUrl, // XML cannot carry every character that a key may have.
	}
	if token != nil {
		request.ContinuationToken = new(string(token))
	}
	page, err := b.client.ListObjectsV2(ctx, request)
	if err != nil {
		return nil, nil, asRefusal(err)
	}
	add := func(listed *string) {
		if key, ours := strings.CutPrefix(decodeKey(listed, page.EncodingType), b.prefix); ours {
			keys = append(keys, key)
		}
	}
	for _, object := range page.Contents {
		add(object.Key)
	}
	for _, folder := range page.CommonPrefixes {
		add(folder.Prefix)
	}
	if !aws.ToBool(page.IsTruncated) {
		return keys, nil, nil
	}
	if next = []byte(aws.ToString(page.NextContinuationToken)); len(next) == 0 {
		return nil, nil, fmt.Errorf("%w: a page that is not the last has no continuation token", errBrokenListing)
	}
	return keys, next, nil
}

func decodeKey(listed *string, encoding types.EncodingType) string {
	if decoded, err := url.QueryUnescape(aws.ToString(listed)); err == nil && encoding == types.EncodingTypeUrl {
		return decoded
	}
	return aws.ToString(listed)
}

func (b *bucket) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	if length == 0 {
		return b.readNothing(ctx, key)
	}
	request := &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key)}
	if length > 0 {
		request.Range = new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		request.Range = new(fmt.Sprintf("bytes=%d-", offset))
	}
	object, err := b.client.GetObject(ctx, request)
	switch {
	case statusOf(err) == http.StatusRequestedRangeNotSatisfiable: // It ends before the offset.
		return b.readNothing(ctx, key)
	case codeOf(err) == archivedCode:
		return nil, 0, b.archived(ctx, key, err)
	case err != nil:
		return nil, 0, asNotExist(err)
	}
	b.noteVersion(object.VersionId)
	if object.ContentRange == nil {
		return cutRange(object.Body, offset, length)
	}
	var first, last, size int64
	if _, err := fmt.Sscanf(*object.ContentRange, "bytes %d-%d/%d", &first, &last, &size); err != nil || first != offset {
		return nil, 0, errors.Join(fmt.Errorf("the store answered a read from byte %d with the range %q", offset, *object.ContentRange), object.Body.Close())
	}
	return object.Body, size, nil
}

// cutRange takes an answer that has the whole object. HTTP lets a proxy give that in place of any range.
func cutRange(body io.ReadCloser, offset, length int64) (io.ReadCloser, int64, error) {
	defer body.Close()
	whole, err := io.ReadAll(body)
	if err != nil {
		return nil, 0, err
	}
	rest := whole[min(offset, int64(len(whole))):]
	if length >= 0 {
		rest = rest[:min(length, int64(len(rest)))]
	}
	return io.NopCloser(bytes.NewReader(rest)), int64(len(whole)), nil
}

func (b *bucket) readNothing(ctx context.Context, key string) (io.ReadCloser, int64, error) {
	object, err := b.stat(ctx, key)
	if err != nil {
		return nil, 0, err
	}
	return http.NoBody, aws.ToInt64(object.ContentLength), nil
}

func (b *bucket) stat(ctx context.Context, key string) (*s3.HeadObjectOutput, error) {
	object, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
	if err != nil {
		return nil, asNotExist(err)
	}
	b.noteVersion(object.VersionId)
	return object, nil
}

// archived adds the object's date, which can still be read, so that retention can erase it.
func (b *bucket) archived(ctx context.Context, key string, cause error) error {
	refusal := &RefusedError{Cause: cause}
	if object, err := b.stat(ctx, key); err == nil {
		refusal.Modified = aws.ToTime(object.LastModified)
	}
	return refusal
}

// Create makes one request, however large the object is.
func (b *bucket) Create(ctx context.Context, key string, parts [][]byte) error {
	withMD5 := b.needsMD5.Load()
	err := b.put(ctx, key, parts, withMD5)
	if !withMD5 && statusOf(err) == http.StatusBadRequest {
		err = b.put(ctx, key, parts, true)
		b.needsMD5.CompareAndSwap(false, err == nil)
	}
	switch {
	case statusOf(err) == http.StatusPreconditionFailed:
		return ErrExists
	case statusOf(err) == http.StatusInsufficientStorage, strings.HasSuffix(codeOf(err), "QuotaExceeded"):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (b *bucket) put(ctx context.Context, key string, parts [][]byte, withMD5 bool) error {
	body, release := joined(parts)
	defer release()
	request := &s3.PutObjectInput{Bucket: &b.name, Key: new(b.prefix + key), Body: body, ContentLength: new(body.Size()), IfNoneMatch: new("*")}
	if withMD5 {
		hash := md5.New()
		for _, part := range parts {
			hash.Write(part)
		}
		request.ContentMD5 = new(base64.StdEncoding.EncodeToString(hash.Sum(nil)))
	}
	object, err := b.client.PutObject(ctx, request)
	if err == nil {
		b.noteVersion(object.VersionId)
	}
	return err
}

func asNotExist(err error) error {
	if statusOf(err) == http.StatusNotFound {
		return fs.ErrNotExist
	}
	return asRefusal(err)
}

// asRefusal marks an answer that the service would give again.
func asRefusal(err error) error {
	switch statusOf(err) {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented:
		return &RefusedError{Cause: err}
	}
	return err
}

func statusOf(err error) int {
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}

func codeOf(err error) string {
	var coded interface{ ErrorCode() string }
	if errors.As(err, &coded) {
		return coded.ErrorCode()
	}
	return ""
}
