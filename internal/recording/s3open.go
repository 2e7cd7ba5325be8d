package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/klauspost/compress/gzhttp"
)

const (
	idleConnections = 256
	// longestBackoff is short, because every caller tries again by itself.
	longestBackoff = 200 * time.Millisecond
)

// openS3 uses only the key and the region that it is given. It asks no file, variable or metadata service for others.
func openS3(u *url.URL, key Credentials) (*Store, error) {
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" && name != "use_path_style" {
			return nil, fmt.Errorf("the URL has the parameter %q; it takes only endpoint, region and use_path_style", name)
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
		HTTPClient:  newS3HTTPClient(),
		APIOptions:  []func(*middleware.Stack) error{leaveAcceptEncodingUnsigned},
		Retryer:     retry.NewStandard(func(o *retry.StandardOptions) { o.MaxBackoff = longestBackoff }),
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
	if query.Has("use_path_style") {
		var err error
		if options.UsePathStyle, err = strconv.ParseBool(query.Get("use_path_style")); err != nil {
			return nil, fmt.Errorf("use_path_style is %q; it must be true or false", query.Get("use_path_style"))
		}
	}
	prefix := strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")
	return &Store{Objects: &bucket{client: s3.New(options), name: u.Host, prefix: prefix}}, nil
}

// newS3HTTPClient decompresses any answer, since a proxy may compress one that did not ask for it.
func newS3HTTPClient() *http.Client {
	transport := awshttp.NewBuildableClient().GetTransport()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = idleConnections, idleConnections
	return &http.Client{
		Transport:     gzhttp.Transport(transport, gzhttp.TransportAlwaysDecompress(true)),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// leaveAcceptEncodingUnsigned takes the header out before the SDK signs a request. Proxies rewrite it, which would break the signature.
func leaveAcceptEncodingUnsigned(stack *middleware.Stack) error {
	remove := func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		in.Request.(*smithyhttp.Request).Header.Del("Accept-Encoding")
		return next.HandleFinalize(ctx, in)
	}
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("RemoveAcceptEncoding", remove), "Signing", middleware.Before)
}

// explainS3 names the setting that a refusal points to.
func explainS3(err error) error {
	const pathStyle = "if the service takes the bucket only in its host name, add &use_path_style=false to the URL"
	if codeOf(err) == archivedCode {
		return MisconfiguredError{fmt.Errorf("a lifecycle rule has archived %s; restore it, and limit the rule to %s: %w", labelKey, RecordingsPrefix, err)}
	}
	switch statusOf(err) {
	case http.StatusUnauthorized, http.StatusForbidden:
		return MisconfiguredError{fmt.Errorf("it refuses the key; check access_key and secret_key, and that they may read, write, list and delete; %s: %w", pathStyle, err)}
	case http.StatusNotFound:
		return MisconfiguredError{fmt.Errorf("there is no such bucket: %w", err)}
	case http.StatusMovedPermanently, http.StatusBadRequest:
		return MisconfiguredError{fmt.Errorf("it refuses the request; check the URL's bucket, region and endpoint; %s: %w", pathStyle, err)}
	}
	return err
}
