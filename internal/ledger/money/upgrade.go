package money

import (
	"bytes"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// upgrade runs just before the first command of version 4, so at the same place in the log on every node.
func (s *state) upgrade() {
	s.upgraded = true
	// Nothing says which of the remembered requests were transfers, so all are kept for good.
	for _, scope := range keys(s.requests) {
		key, record := []byte(scope[:len(proof.Key{})]), scope[len(proof.Key{}):]
		way := inward
		if bytes.Equal(key, s.ownerOf(record)) {
			way = outward
		}
		s.transfers[string(way)+record] = append(s.transfers[string(way)+record], s.requests[scope]...)
	}
	for _, a := range s.catalog.accounts {
		if a.Suspended {
			a.Ends++
			s.catalog.orderChannels(a)
		}
	}
}

// carryCapsOver runs before the first command of version 5. The caps that a channel had before version 4 count
// as staff's, and so bind the account's new channels too. A limit that staff have given the account since stays.
func (s *state) carryCapsOver() {
	for _, name := range keys(s.catalog.accounts) {
		a := s.catalog.accounts[name]
		given := proto.CloneOf(a.Limits)
		for _, c := range a.channels {
			if l := limitsOf(c); given == nil || c.Limits == nil {
				a.tighten(&pb.ChannelSettings{MaxPixels: &l.MaxPixels, MaxFrameRate: &l.MaxFrameRate, MaxKbps: &l.MaxKbps, Priority: &l.Priority})
			}
		}
		if given != nil {
			proto.Merge(a.Limits, given)
		}
		if !proto.Equal(a.Limits, given) {
			s.feed.touch(a.Account)
		}
	}
}

// ownerOf returns the key of the account or operator with this scope.
func (s *state) ownerOf(record string) []byte {
	if name, ok := strings.CutPrefix(record, accountScope); ok {
		return s.catalog.accounts[name].Owner
	}
	if name, ok := strings.CutPrefix(record, operatorScope); ok {
		return s.funds.operators[name].Key
	}
	return nil
}
