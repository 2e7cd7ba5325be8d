package money

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxRequestID = 128
	// rememberedRequests is per caller and record, so that nobody can push out another's ids.
	rememberedRequests = 1024
	// maxTransfers is per record and direction. Their ids are never forgotten.
	maxTransfers = 1_000_000
	// A remembered request is half of the hash of its id, then half of the hash of all of it.
	half = len(proof.Hash{}) / 2
)

type request interface {
	proto.Message
	GetRequestId() string
}

func fingerprint(r request) []byte {
	id := proof.Sum([]byte(r.GetRequestId()))
	content := proof.Sum(append([]byte(proto.MessageName(r)), encode(r)...))
	return slices.Concat(id[:half], content[:half])
}

// withID returns the first fingerprint in seen that has the same id as this one, if any.
func withID(seen, mark []byte) []byte {
	for earlier := range slices.Chunk(seen, 2*half) {
		if bytes.Equal(earlier[:half], mark[:half]) {
			return earlier
		}
	}
	return nil
}

// unlessSeen runs change unless seen has the request, and returns seen with it.
// A refused request is not remembered, so it can be tried again under the same id.
func (s *common) unlessSeen(seen []byte, r request, change func() error) ([]byte, error) {
	length := len(r.GetRequestId())
	if s.since(version5) {
		length = utf8.RuneCountInString(r.GetRequestId())
	}
	if length == 0 || length > maxRequestID {
		return nil, Refuse(Invalid, "request_id must have 1 to %d characters; choose one at random and keep it for retries", maxRequestID)
	}
	mark := fingerprint(r)
	if earlier := withID(seen, mark); bytes.Equal(earlier, mark) {
		return seen, nil
	} else if earlier != nil {
		return nil, Refuse(Taken, "request_id %q was used for a different request; choose a new one", r.GetRequestId())
	}
	if err := change(); err != nil {
		return nil, err
	}
	return append(seen, mark...), nil
}

// once runs change unless it is among the caller's last requests on this record.
func (s *common) once(caller *moneyv1.Caller, record string, r request, change func() error) error {
	scope := string(caller.GetKey()) + record
	seen, err := s.unlessSeen(s.requests[scope], r, change)
	if err == nil {
		s.requests[scope] = seen[max(len(seen)-rememberedRequests*2*half, 0):]
	}
	return err
}

// makerOf returns the key of any caller for whom once has run this very request. It reads all scopes, so it is only for rare commands.
func (s *common) makerOf(record string, r request) (key []byte, made bool) {
	mark := fingerprint(r)
	for scope, seen := range s.requests {
		if strings.HasSuffix(scope, record) && bytes.Equal(withID(seen, mark), mark) {
			return []byte(strings.TrimSuffix(scope, record)), true
		}
	}
	return nil, false
}

// A direction keeps the ids of a record's fundings apart from those of its withdrawals, so that its owner cannot use up an invoice's.
type direction string

const (
	inward  direction = "funding of "
	outward direction = "withdrawal from "
)

// transfer runs change unless any caller has ever made this request on this record.
func (s *common) transfer(caller *moneyv1.Caller, way direction, record string, r request, change func() error) error {
	if !s.upgraded {
		return s.once(caller, record, r, change)
	}
	// The upgrade took all of an owner's ids for withdrawals, but an owner that is an admin may have funded too.
	if mark := fingerprint(r); way == inward && bytes.Equal(withID(s.transfers[string(outward)+record], mark), mark) {
		return nil
	}
	scope := string(way) + record
	seen, err := s.unlessSeen(s.transfers[scope], r, func() error {
		if len(s.transfers[scope]) >= maxTransfers*2*half {
			return Refuse(Full, "%s has had its limit of %d such transfers", record, maxTransfers)
		}
		return change()
	})
	if err == nil {
		s.transfers[scope] = seen
	}
	return err
}
