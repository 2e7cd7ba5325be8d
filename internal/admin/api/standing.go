package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// checkKey asks the ledger whether the admin's key still holds. Calls that use only an account's key, or the API's
// folder, would otherwise outlive its revocation. That is for good, so it is remembered through any outage.
func (s *Server) checkKey(ctx context.Context) error {
	if err := s.revocation(); err != nil {
		return err
	}
	_, err := s.admin.ListMembers(ctx, &pb.ListMembersRequest{})
	if connect.CodeOf(err) == connect.CodePermissionDenied { // Every admin may list them.
		s.revoked.Store(&err)
	}
	return err
}

// revocation returns the ledger's refusal of the admin's key, if checkKey has met one.
func (s *Server) revocation() error {
	if err := s.revoked.Load(); err != nil {
		return *err
	}
	return nil
}

// admit refuses a call under a revoked key. Tokens can be managed while the ledger is out, since one may have leaked,
// and metrics can be read. Neither asks the ledger by itself.
func (s *Server) admit(ctx context.Context, c call) error {
	if c.scope == ScopeTokens || c.id == "getMetrics" {
		ctx, cancel := context.WithTimeout(ctx, readyTimeout)
		defer cancel()
		_ = s.checkKey(ctx) // Only a revocation counts.
	}
	return s.revocation()
}
