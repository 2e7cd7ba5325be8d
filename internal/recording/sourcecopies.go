package recording

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/proof"
)

// This file keeps one piece of video from being stored twice as a kept source.

// An upload may be cut at two gateways, which give it two names. An object with this prefix has the one under which a recording keeps it.
const uploadPrefix = "source-upload-"

// HasSource reports whether a recording has a kept source.
func (s *Store) HasSource(ctx context.Context, ref Ref, entry proof.KeptEntry) (bool, error) {
	return s.exists(ctx, ref.prefix()+keptSourcePrefix+SourceName(entry))
}

// RemoveSource is for one that another recording has too.
func (s *Store) RemoveSource(ctx context.Context, ref Ref, entry proof.KeptEntry) error {
	return s.remove(ctx, ref.prefix()+keptSourcePrefix+SourceName(entry))
}

// ClaimUpload returns the source that stands for a part of an upload in a recording. That is the first for which this was called.
func (s *Store) ClaimUpload(ctx context.Context, ref Ref, upload uint64, entry proof.KeptEntry) (proof.KeptEntry, error) {
	if err := s.createSmall(ctx, ref.uploadKey(upload), []byte(SourceName(entry))); !errors.Is(err, ErrExists) {
		return entry, err
	}
	return s.SourceOfUpload(ctx, ref, upload, entry)
}

// SourceOfUpload returns what ClaimUpload has, or the entry if that has not been called.
func (s *Store) SourceOfUpload(ctx context.Context, ref Ref, upload uint64, entry proof.KeptEntry) (proof.KeptEntry, error) {
	r, _, err := s.open(ctx, ref.uploadKey(upload), 0, -1)
	if errors.Is(err, ErrNotFound) {
		return entry, nil
	} else if err != nil {
		return entry, err
	}
	defer r.Close()
	name, err := io.ReadAll(r)
	if claimed, ok := ParseSourceName(string(name)); ok && err == nil {
		return claimed, nil
	}
	return entry, err
}

func (r Ref) uploadKey(upload uint64) string {
	return fmt.Sprintf("%s%s%016x", r.prefix(), uploadPrefix, upload)
}
