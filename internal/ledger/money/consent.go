package money

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A consent names the operator that a worker's key works for. The worker signs it. Without
// one, anybody who saw a new worker's key could join it first and collect its prizes.
type consent struct {
	operator string
	proof.Signed
}

func (*consent) Tag() string { return "tombola/consent/1" }

func (s *consent) Fields(c *canon.Codec) {
	c.String(&s.operator)
	c.Fixed(s.Signature[:])
}

// Consent returns the statement with which an operator can join this worker.
func Consent(network proof.Key, worker *proof.Signer, operator string) []byte {
	s := &consent{operator: operator}
	worker.Sign(network, s)
	return canon.Marshal(s)
}

// Consents reports whether the statement is this worker's Consent to this operator.
func Consents(network, worker proof.Key, operator string, statement []byte) bool {
	var s consent
	return canon.Unmarshal(statement, &s) == nil && s.operator == operator && worker.Signs(network, &s)
}
