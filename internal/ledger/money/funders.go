package money

import (
	"bytes"
	"cmp"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/proof"
)

// keepRequests stores a scope's requests. The scope is a caller's key and then a record.
func (s *state) keepRequests(scope string, seen []byte) {
	if s.requests[scope] == nil && len(scope) >= len(proof.Key{}) {
		key, record := scope[:len(proof.Key{})], scope[len(proof.Key{}):]
		at, _ := slices.BinarySearch(s.callers[record], key)
		s.callers[record] = slices.Insert(s.callers[record], at, key)
	}
	s.requests[scope] = seen
}

// Funder returns the key under which to file an admin's funding: that of the admin who used its id,
// or else that of one who has changed the record. Ids belong to keys, so an invoice would otherwise
// be paid again by a second admin, or by the key that replaces a revoked one.
func (m *Machine) Funder(cmd *moneyv1.Command, own proof.Key) proof.Key {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var record, requestID string
	var owner []byte
	if r := cmd.GetFundAccount(); m.accounts[r.GetAccount()] != nil {
		a := m.accounts[r.Account]
		record, requestID, owner = a.scope(), r.RequestId, a.Owner
	} else if r := cmd.GetFundOperator(); m.operators[r.GetOperator()] != nil {
		o := m.operators[r.Operator]
		record, requestID, owner = o.scope(), r.RequestId, o.Key
	}
	id := proof.Sum([]byte(requestID))
	var first proof.Key
	for _, text := range m.callers[record] {
		key := proof.Key([]byte(text))
		if bytes.Equal(key[:], owner) && key != own {
			continue
		}
		for earlier := range slices.Chunk(m.requests[text+record], 2*half) {
			if bytes.Equal(earlier[:half], id[:half]) {
				return key
			}
		}
		first = cmp.Or(first, key)
	}
	return cmp.Or(first, own)
}
