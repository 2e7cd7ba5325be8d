package recording

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"github.com/tombola-live/tombola/proof"
)

const labelKey = "v1/store.json"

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

// A MisconfiguredError is an answer of the store that waiting will not change.
type MisconfiguredError struct{ error }

// A label says whose a store is.
type label struct {
	Network proof.Key `json:"network"`
	// ID tells one store from another, whatever URLs they are reached by.
	ID string `json:"id"`
}

// Claim labels a new store as the network's, checks that the store can do what recorders rely on, and returns its ID.
func (s *Store) Claim(ctx context.Context, network proof.Key) (id string, err error) {
	defer func() { err = explainS3(err) }()
	data, err := s.Bucket.ReadAll(ctx, labelKey)
	if gcerrors.Code(err) == gcerrors.NotFound {
		data, _ = json.Marshal(label{network, rand.Text()})
		if err = s.Create(ctx, labelKey, [][]byte{data}); errors.Is(err, ErrExists) {
			data, err = s.Bucket.ReadAll(ctx, labelKey)
		}
	}
	if err != nil {
		return "", err
	}
	var found label
	if err := json.Unmarshal(data, &found); err != nil {
		return "", MisconfiguredError{fmt.Errorf("%s is damaged: %w", labelKey, err)}
	}
	if found.Network != network {
		return "", MisconfiguredError{fmt.Errorf("it holds the recordings of another network, %s; name another folder, bucket or prefix", found.Network)}
	}
	if err := s.Create(ctx, labelKey, [][]byte{data}); err == nil {
		return "", MisconfiguredError{errors.New("it overwrites an object in spite of If-None-Match, so two recorders could damage a recording; use a service with conditional writes")}
	} else if !errors.Is(err, ErrExists) {
		return "", err
	}
	_, _, err = s.Bucket.ListPage(ctx, blob.FirstPageToken, 1, &blob.ListOptions{Prefix: livePrefix})
	return found.ID, errors.Join(err, s.remove(ctx, livePrefix+"probe"))
}
