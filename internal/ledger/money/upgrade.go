package money

import (
	"bytes"
	"strings"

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
	for _, a := range s.accounts {
		if a.Suspended {
			a.Ends++
			s.orderChannels(a)
		}
	}
}

// ownerOf returns the key of the account or operator with this scope.
func (s *state) ownerOf(record string) []byte {
	if name, ok := strings.CutPrefix(record, accountScope); ok {
		return s.accounts[name].Owner
	}
	if name, ok := strings.CutPrefix(record, operatorScope); ok {
		return s.operators[name].Key
	}
	return nil
}
