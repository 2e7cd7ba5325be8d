package money

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// permitEnrolment is permit for the commands of tokens, enrolment and leaving. Any key can send them, so it makes every check that it can.
func (s *state) permitEnrolment(cmd *moneyv1.Command) error {
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_CreateEnrolmentToken:
		return cmp.Or(s.checkTokenOwner(cmd.Caller, c.CreateEnrolmentToken.Operator, ownerOnly), checkTokenTerms(c.CreateEnrolmentToken))
	case *moneyv1.Command_RevokeEnrolmentToken:
		r := c.RevokeEnrolmentToken
		if err := s.checkTokenOwner(cmd.Caller, r.Operator, ownerOrAdmin); err != nil || s.membership.tokenNamed(r.Operator, r.Name) != nil {
			return err
		}
		return Refuse(Unknown, "there is no enrolment token %.80q", r.Name)
	case *moneyv1.Command_Enrol:
		return s.checkEnrolment(cmd.Caller.GetKey(), c.Enrol)
	case *moneyv1.Command_Leave:
		return s.checkLeave(cmd.Caller, c.Leave)
	}
	return nil
}

func (s *state) checkEnrolment(key []byte, r *moneyv1.Enrolment) error {
	t := s.membership.tokenWith(r.SecretHash)
	if t == nil {
		return Refuse(Denied, "the ledger knows of no such enrolment token; ask for a new one")
	}
	if err := cmp.Or(s.checkTokenLives(t), s.checkNewKey(r.Role, key)); err != nil {
		return err
	}
	if !slices.Contains(t.Roles, r.Role) {
		return Refuse(Denied, "enrolment token %q is for the role %s, and not for %.80q", t.Name, strings.Join(t.Roles, " or "), r.Role)
	}
	if t.Used >= t.Count && !s.isRepeat(t, key, r) {
		return Refuse(Denied, "enrolment token %q is spent: it has enrolled its %d; ask for a new one", t.Name, t.Count)
	}
	if r.Role == WorkerRole {
		return s.funds.checkWorkerKey(s.funds.operators[t.Operator], key)
	}
	if s.membership.revoked[holder{r.Role, r.Name}] != nil {
		return Refuse(Denied, "%s %q is revoked; enrol under another name", r.Role, r.Name)
	}
	return CheckName(r.Role, r.Name)
}

// nodeOf returns what a token remembers of a name, or of a worker. It may be nil.
func nodeOf(t *pb.EnrolmentToken, key []byte, r *moneyv1.Enrolment) *pb.EnrolmentToken_Node {
	for _, n := range t.Nodes {
		if r.Role == WorkerRole && bytes.Equal(n.Key, key) || r.Role != WorkerRole && n.Role == r.Role && n.Name == r.Name {
			return n
		}
	}
	return nil
}

// isRepeat reports whether an enrolment has been made already, and so costs nothing. A worker that has retired since must pay again.
func (s *state) isRepeat(t *pb.EnrolmentToken, key []byte, r *moneyv1.Enrolment) bool {
	if r.Role == WorkerRole {
		w := s.funds.workers[proof.Key(key)]
		return w != nil && w.Standing == pb.Worker_STANDING_ACTIVE
	}
	return bytes.Equal(nodeOf(t, key, r).GetKey(), key)
}

// enrol leaves the certificate to the service.
func (s *state) enrol(key []byte, r *moneyv1.Enrolment) (*pb.EnrolResponse, error) {
	t, reply, name := s.membership.tokenWith(r.SecretHash), new(pb.EnrolResponse), r.Name
	repeat := s.isRepeat(t, key, r)
	if r.Role == WorkerRole {
		o := s.funds.operators[t.Operator]
		w := s.funds.workerOrNew(o, key, r.Salt)
		if !repeat {
			if err := s.funds.activate(o, w, cmp.Or(ticket.Rate(t.Rate), ticket.DefaultRate), r.Salt); err != nil {
				return nil, err
			}
		}
		reply.Worker, name = w.Worker, ""
	}
	if repeat {
		return reply, nil
	}
	if t.Used++; nodeOf(t, key, r) == nil {
		t.Nodes = append(t.Nodes, &pb.EnrolmentToken_Node{Role: r.Role, Name: name, Key: key})
	}
	nodeOf(t, key, r).Key = key
	return reply, nil
}

// enrolmentEdit counts these commands among an operator's edits, since they cost it nothing.
func (s *state) enrolmentEdit(cmd *moneyv1.Command) Edit {
	name := cmp.Or(cmd.GetCreateEnrolmentToken().GetOperator(), cmd.GetRevokeEnrolmentToken().GetOperator())
	if r := cmd.GetEnrol(); r != nil {
		name = s.membership.tokenWith(r.SecretHash).GetOperator()
	} else if r := cmd.GetLeave(); r != nil && r.Role == "" {
		if w, err := s.funds.worker(cmd.Caller.GetKey()); err == nil {
			name = w.Operator
		}
	}
	if o := s.funds.operators[name]; o != nil {
		return Edit{"the tokens of " + o.scope(), o.scope(), len(o.workers), isStaff(cmd.Caller)}
	}
	return Edit{}
}

// isEnrolment reports whether a command is about a token, enrols a node or lets one leave.
func isEnrolment(cmd *moneyv1.Command) bool {
	return cmd.GetCreateEnrolmentToken() != nil || cmd.GetRevokeEnrolmentToken() != nil || cmd.GetEnrol() != nil || cmd.GetLeave() != nil
}
