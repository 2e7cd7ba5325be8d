package recording

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

const labelKey, probeKey = "v1/store.json", "v1/probe"

var (
	// ErrNoLabel is for a new store, and for a mount point with nothing mounted.
	ErrNoLabel      = errors.New("the store's folder is missing, or it or its bucket has no " + labelKey)
	errStoreUnknown = errors.New("the ledger has yet to say which store is the network's")
)

// A MisconfiguredError is an answer of the store that waiting will not change.
type MisconfiguredError struct{ error }

// A Label says whose a store is.
type Label struct {
	Network proof.Key `json:"network"`
	// ID tells one store from another, whatever URLs they are reached by.
	ID string `json:"id"`
}

func (l Label) encode() []byte {
	data, _ := json.Marshal(l) // No field can fail.
	return data
}

// Expect says which store this must be. Until then, it refuses to list or change anything.
func (s *Store) Expect(label Label) { s.expected.Store(&label) }

func (s *Store) checkLabel(ctx context.Context) error {
	expected := s.expected.Load()
	if expected == nil {
		return errStoreUnknown
	}
	switch id, err := s.ReadID(ctx, expected.Network); {
	case errors.Is(err, ErrNoLabel):
		return fmt.Errorf("%w; mount it, or if it is lost for good, create that file with %s", err, expected.encode())
	case err == nil && id != expected.ID:
		return fmt.Errorf("it is store %s, and the network's is %s; mount or name the right one", id, expected.ID)
	default:
		return err
	}
}

// ReadID returns the one in the label of whatever is at the store's location.
func (s *Store) ReadID(ctx context.Context, network proof.Key) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	r, _, err := s.Objects.Read(ctx, labelKey, 0, -1)
	if errors.Is(err, fs.ErrNotExist) {
		return "", ErrNoLabel
	} else if err != nil {
		return "", explainS3(err)
	}
	defer r.Close()
	data, err := io.ReadAll(r)
	if err != nil {
		return "", err
	}
	var found Label
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &found); err != nil {
		return "", MisconfiguredError{fmt.Errorf("%s is damaged: %w", labelKey, err)}
	}
	if found.Network != network {
		return "", MisconfiguredError{fmt.Errorf("it holds the recordings of another network, %s; name another folder, bucket or prefix", found.Network)}
	}
	return found.ID, nil
}

// Claim expects whichever store of the network's is there, and labels one that is new. It is only for a caller that knows of no other.
func (s *Store) Claim(ctx context.Context, network proof.Key) (id string, err error) {
	if id, err = s.ReadID(ctx, network); errors.Is(err, ErrNoLabel) {
		if err := s.Objects.Create(ctx, labelKey, [][]byte{Label{network, rand.Text()}.encode()}); err != nil && !errors.Is(err, ErrExists) {
			return "", explainS3(err)
		}
		id, err = s.ReadID(ctx, network)
	}
	if err == nil {
		s.Expect(Label{network, id})
	}
	return id, err
}

// Probe checks that the store can do what recorders rely on.
func (s *Store) Probe(ctx context.Context) error {
	err := s.Objects.Create(ctx, probeKey, nil)
	if err == nil {
		err = s.Objects.Create(ctx, probeKey, nil)
	}
	switch {
	case err == nil:
		return MisconfiguredError{errors.New("it overwrites an object in spite of If-None-Match, so two recorders could damage a recording; use a service with conditional writes")}
	case !errors.Is(err, ErrExists) && !errors.Is(err, ErrFull):
		return explainS3(err)
	}
	if err := s.probeListing(ctx, errors.Is(err, ErrExists)); err != nil {
		return err
	}
	if err := s.Objects.Remove(ctx, livePrefix+"probe"); !errors.Is(err, fs.ErrNotExist) {
		return explainS3(err)
	}
	return nil
}

// probeListing looks for the label and the probe, with pages that have room for only one.
func (s *Store) probeListing(ctx context.Context, hasProbe bool) error {
	var keys []string
	for page, err := range listPages(ctx, s.Objects.List, path.Dir(labelKey)+"/", 1, 1) {
		if errors.Is(err, errBrokenListing) {
			return MisconfiguredError{fmt.Errorf("%w; use a service that has ListObjectsV2", err)}
		} else if err != nil {
			return explainS3(err)
		}
		keys = append(keys, page.keys...)
	}
	if !slices.Contains(keys, labelKey) || hasProbe && !slices.Contains(keys, probeKey) {
		return MisconfiguredError{errors.New("its listings leave out objects that it has; use a service whose listings are whole and up to date")}
	}
	return nil
}
