package recording

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// Credentials are those of an S3 service.
type Credentials struct{ AccessKey, SecretKey string }

// Open returns the store at a folder's path, a file:// URL, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME. It does not reach it yet.
func Open(location string, credentials Credentials) (*Store, error) {
	if !strings.Contains(location, "://") {
		return openFolder(location)
	}
	u, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, errors.Unwrap(err) // The error itself repeats the URL, which may have a secret.
	case u.User != nil:
		return nil, errors.New("the URL must not hold a key, since it is logged; set access_key and secret_key")
	case u.Scheme == "s3":
		return openS3(u, credentials)
	case u.Scheme == "file" && u.Host == "":
		return openFolder(u.Path)
	}
	return nil, fmt.Errorf("%q is not a folder, file:///FOLDER or s3://BUCKET", location)
}
