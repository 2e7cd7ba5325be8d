package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"
)

const idleConnections = 256

// openS3 uses only the key and the region that it is given. It asks no file, variable or metadata service for others.
func openS3(u *url.URL, key Credentials) (*Store, error) {
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the URL has the parameter %q; it takes only endpoint and region", name)
		}
	}
	if u.Host == "" {
		return nil, errors.New("the URL names no bucket; write s3://BUCKET")
	}
	if key.AccessKey == "" || key.SecretKey == "" {
		return nil, errors.New("an S3 store needs access_key and secret_key")
	}
	options := s3.Options{
		Region:      cmp.Or(query.Get("region"), "us-east-1"),
		Credentials: credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, ""),
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
			t.MaxIdleConns, t.MaxIdleConnsPerHost = idleConnections, idleConnections
		}),
		// Many services lack the newer checksums. TLS guards a request's bytes, or else their signed hash does.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint := query.Get("endpoint"); endpoint != "" {
		if !strings.HasPrefix(endpoint, "http://") && !strings.HasPrefix(endpoint, "https://") {
			return nil, fmt.Errorf("the endpoint %q must begin with https:// or http://", endpoint)
		}
		options.BaseEndpoint, options.UsePathStyle = &endpoint, true
	}
	client := s3.New(options)
	opened, err := s3blob.OpenBucket(context.Background(), client, u.Host, nil)
	if err != nil {
		return nil, err
	}
	prefix := strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")
	return &Store{Objects: &bucket{blobs: blob.PrefixedBucket(opened, prefix), client: client, name: u.Host, prefix: prefix}}, nil
}

// A bucket is a prefix of one at an S3 service.
type bucket struct {
	blobs          *blob.Bucket
	client         *s3.Client
	name, prefix   string
	warnOfVersions sync.Once
}

func (b *bucket) List(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, _ error) {
	if token == nil {
		token = blob.FirstPageToken
	}
	objects, next, err := b.blobs.ListPage(ctx, token, size, &blob.ListOptions{Prefix: prefix, Delimiter: "/"})
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys, next, err
}

func (b *bucket) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	r, err := b.blobs.NewRangeReader(ctx, key, offset, length, nil)
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable { // It ends before the offset.
		r, err = b.blobs.NewRangeReader(ctx, key, 0, 0, nil)
	}
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable { // It is empty.
		return http.NoBody, 0, nil
	} else if err != nil {
		return nil, 0, asNotExist(err)
	}
	return r, r.Size(), nil
}

func asNotExist(err error) error {
	if gcerrors.Code(err) == gcerrors.NotFound {
		return fs.ErrNotExist
	}
	return err
}

// Create makes one request. s3blob would copy the bytes, and send a large pack in several requests, each of which is billed.
func (b *bucket) Create(ctx context.Context, key string, parts [][]byte) error {
	body, release := joined(parts)
	defer release()
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.name, Key: new(b.prefix + key), Body: body, ContentLength: new(body.Size()), IfNoneMatch: new("*"),
	})
	switch {
	case statusOf(err) == http.StatusPreconditionFailed:
		return ErrExists
	case statusOf(err) == http.StatusInsufficientStorage, strings.HasSuffix(codeOf(err), "QuotaExceeded"):
		return fmt.Errorf("%w: %w", ErrFull, err)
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

// explainS3 names the setting that a refusal points to.
func explainS3(err error) error {
	switch statusOf(err) {
	case http.StatusUnauthorized, http.StatusForbidden:
		return MisconfiguredError{fmt.Errorf("it refuses the key; check access_key and secret_key, and that they may read, write, list and delete: %w", err)}
	case http.StatusNotFound:
		return MisconfiguredError{fmt.Errorf("there is no such bucket: %w", err)}
	case http.StatusMovedPermanently, http.StatusBadRequest:
		return MisconfiguredError{fmt.Errorf("it refuses the request; check the URL's bucket, region and endpoint: %w", err)}
	}
	return err
}
