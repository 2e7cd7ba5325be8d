package money

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxRequestID = 128
	// rememberedRequests is per caller and record, so that nobody can push out another's ids.
	rememberedRequests = 1024
	// A remembered request is half of the hash of its id, then half of the hash of all of it.
	half = len(proof.Hash{}) / 2
)

type request interface {
	proto.Message
	GetRequestId() string
}

// once runs change unless the caller has made this request on this record before.
// A refused request is not remembered, so it can be tried again under the same id.
func (s *state) once(caller *moneyv1.Caller, record string, r request, change func() error) error {
	if id := r.GetRequestId(); id == "" || len(id) > maxRequestID {
		return Refuse(Invalid, "request_id must have 1 to %d bytes; choose one at random and keep it for retries", maxRequestID)
	}
	id := proof.Sum([]byte(r.GetRequestId()))
	content := proof.Sum(append([]byte(proto.MessageName(r)), encode(r)...))
	scope := string(caller.GetKey()) + record
	seen := s.requests[scope]
	for earlier := range slices.Chunk(seen, 2*half) {
		if !bytes.Equal(earlier[:half], id[:half]) {
			continue
		}
		if !bytes.Equal(earlier[half:], content[:half]) {
			return Refuse(Taken, "request_id %q was used for a different request; choose a new one", r.GetRequestId())
		}
		return nil
	}
	if err := change(); err != nil {
		return err
	}
	if len(seen) == rememberedRequests*2*half {
		seen = seen[2*half:]
	}
	s.keepRequests(scope, append(append(seen, id[:half]...), content[:half]...))
	return nil
}
