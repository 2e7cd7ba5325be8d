package money

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps the tokens with which nodes enrol. See journal/decisions/staff/enrolment-and-leaving.md.

const (
	// WorkerRole stands for a worker in a token, though a worker's key has no role.
	WorkerRole = "worker"
	// maxEnrolmentTokens is for staff, and for each operator.
	maxEnrolmentTokens = 100
	maxEnrolments      = 100_000
	maxTokenLife       = 366 * 24 * time.Hour
)

// EnrolledRoles are those that staff's tokens can give. The others would lead to the network's key or its money.
var EnrolledRoles = map[string]proof.Role{
	"gateway": proof.RoleGateway, "ingest": proof.RoleIngest, "recorder": proof.RoleRecorder, "referee": proof.RoleReferee,
}

func (s *membership) tokenNamed(operator, name string) *pb.EnrolmentToken {
	return s.findToken(func(t *pb.EnrolmentToken) bool { return t.Operator == operator && t.Name == name })
}

func (s *membership) tokenWith(secretHash []byte) *pb.EnrolmentToken {
	return s.findToken(func(t *pb.EnrolmentToken) bool { return bytes.Equal(t.SecretHash, secretHash) })
}

func (s *membership) findToken(matches func(*pb.EnrolmentToken) bool) *pb.EnrolmentToken {
	if i := slices.IndexFunc(s.enrolmentTokens, matches); i >= 0 {
		return s.enrolmentTokens[i]
	}
	return nil
}

// checkTokenOwner says whether a caller may manage an operator's tokens, or staff's if none is named.
func (s *state) checkTokenOwner(caller *moneyv1.Caller, operator string, who access) (err error) {
	if operator != "" {
		_, err = s.funds.operatorFor(caller, operator, who)
	} else if !isStaff(caller) {
		err = Refuse(Denied, "only the admin manages the enrolment tokens of the network's own nodes; for a token of workers, name the operator")
	}
	return err
}

func checkTokenTerms(r *pb.CreateEnrolmentTokenRequest) error {
	unknown := func(role string) bool { return EnrolledRoles[role] == proof.RoleNone }
	switch {
	case len(r.SecretHash) != len(proof.Hash{}):
		return Refuse(Invalid, "the hash of a token's secret must have %d bytes", len(proof.Hash{}))
	case r.Operator != "" && !slices.Equal(r.Roles, []string{WorkerRole}):
		return Refuse(Invalid, "an operator's token can have only the role %s", WorkerRole)
	case r.Operator == "" && (len(r.Roles) == 0 || len(r.Roles) > len(EnrolledRoles) || slices.ContainsFunc(r.Roles, unknown) || r.Rate > 0):
		return Refuse(Invalid, "a token needs roles from %s; only an operator's has the role %s or a rate", strings.Join(keys(EnrolledRoles), ", "), WorkerRole)
	case r.Count < 1 || r.Count > maxEnrolments:
		return Refuse(Invalid, "a token's count must be from 1 to %d", maxEnrolments)
	case r.LifeSeconds < 1 || time.Duration(r.LifeSeconds)*time.Second > maxTokenLife:
		return Refuse(Invalid, "a token must last from a second to %d days", maxTokenLife/(24*time.Hour))
	}
	return CheckName("token", r.Name)
}

func (s *state) createEnrolmentToken(caller *moneyv1.Caller, r *pb.CreateEnrolmentTokenRequest) (*pb.EnrolmentToken, error) {
	m := s.membership
	switch named, same := m.tokenNamed(r.Operator, r.Name), m.tokenWith(r.SecretHash); {
	case named != nil && named == same:
		return named, nil
	case named != nil || same != nil:
		return nil, Refuse(Taken, "there is an enrolment token %q already; choose another name", r.Name)
	}
	if own := s.tokensOf(r.Operator); len(own) >= maxEnrolmentTokens {
		oldest := slices.IndexFunc(own, func(t *pb.EnrolmentToken) bool { return s.checkTokenLives(t) != nil || t.Used >= t.Count })
		if oldest < 0 {
			return nil, Refuse(Full, "the limit is %d enrolment tokens that still work; revoke one", maxEnrolmentTokens)
		}
		m.enrolmentTokens = slices.DeleteFunc(m.enrolmentTokens, func(t *pb.EnrolmentToken) bool { return t == own[oldest] })
	}
	t := &pb.EnrolmentToken{
		Name: r.Name, Operator: r.Operator, SecretHash: r.SecretHash, Roles: r.Roles, Rate: r.Rate, Count: r.Count,
		ExpiresUnixMs: s.now + int64(r.LifeSeconds)*1000,
	}
	if r.Operator != "" {
		t.OperatorKey = caller.GetKey()
	} else {
		t.Admin = caller.GetHolder().GetName()
	}
	m.enrolmentTokens = append(m.enrolmentTokens, t)
	return t, nil
}

func (s *state) tokensOf(operator string) []*pb.EnrolmentToken {
	return slices.DeleteFunc(slices.Clone(s.membership.enrolmentTokens), func(t *pb.EnrolmentToken) bool { return t.Operator != operator })
}

func (s *membership) revokeEnrolmentToken(r *pb.RevokeEnrolmentTokenRequest) *pb.EnrolmentToken {
	t := s.tokenNamed(r.Operator, r.Name)
	t.Revoked = cmp.Or(t.Revoked, "it was revoked")
	return t
}

// revokeTokensAtRestore spares a restore from carrying their uses and revocations over. A backup may know of neither.
func (s *membership) revokeTokensAtRestore() {
	for _, t := range s.enrolmentTokens {
		t.Revoked = cmp.Or(t.Revoked, "the ledger was restored, which revokes every token")
	}
}

// whyRevoked returns "" unless a token is revoked, or its maker's key is.
func (s *state) whyRevoked(t *pb.EnrolmentToken) string {
	switch {
	case t.Revoked != "":
		return t.Revoked
	case t.Operator != "" && !bytes.Equal(s.funds.operators[t.Operator].Key, t.OperatorKey):
		return "its operator's key has been replaced"
	case t.Operator == "" && s.membership.revoked[holder{proof.RoleAdmin.String(), t.Admin}] != nil:
		return "the admin that made it is revoked"
	}
	return ""
}

func (s *state) checkTokenLives(t *pb.EnrolmentToken) error {
	if cause := s.whyRevoked(t); cause != "" {
		return Refuse(Denied, "enrolment token %q no longer works, because %s; ask for a new one", t.Name, cause)
	}
	if s.now >= t.ExpiresUnixMs {
		return Refuse(Denied, "enrolment token %q expired at %s; ask for a new one", t.Name, time.UnixMilli(t.ExpiresUnixMs).UTC().Format(time.RFC3339))
	}
	return nil
}

// EnrolmentTokens answers an operator with its own, and the admin with that operator's or with all.
func (m *Machine) EnrolmentTokens(caller *moneyv1.Caller, operator string) (*pb.ListEnrolmentTokensResponse, error) {
	return read(m, func() (*pb.ListEnrolmentTokensResponse, error) {
		if err := m.checkTokenOwner(caller, operator, ownerOrAdmin); err != nil {
			return nil, err
		}
		reply := new(pb.ListEnrolmentTokensResponse)
		for _, t := range m.membership.enrolmentTokens {
			if operator == "" || t.Operator == operator {
				reply.Tokens = append(reply.Tokens, &pb.EnrolmentToken{
					Name: t.Name, Operator: t.Operator, Roles: t.Roles, Rate: t.Rate, ExpiresUnixMs: t.ExpiresUnixMs,
					Count: t.Count, Used: t.Used, Revoked: m.whyRevoked(t), Admin: t.Admin, Nodes: t.Nodes,
				})
			}
		}
		return reply, nil
	})
}
