package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file binds a customer's token to one account, and not only to its name.
// A ledger gives a name out again if a restore has made it forget the first account.
//
// A secret ends with its account's mark. Releases before 0855db6f made secrets without one,
// so the API keeps a mark for each of those tokens, from the first time that it sees the token.

// noAccount is the mark of a token whose account was already lost when the token was bound.
const noAccount = "none"

// markOf tells an account from another of its name.
func markOf(account *pb.Account) string {
	sum := proof.Sum(slices.Concat(money.FirstOwner(account), account.Nonce))
	return hex.EncodeToString(sum[:8])
}

// checkAccount refuses a customer's token if its account's name has passed to another.
func (s *Server) checkAccount(ctx context.Context, token Token) (err error) {
	if token.Account != "" && token.mark == "" && token.MakerUnknown {
		token.mark, err = s.bind(ctx, token)
	}
	if token.mark == "" || err != nil {
		return err
	}
	account, err := s.admin.GetAccount(ctx, &pb.GetAccountRequest{Account: token.Account})
	if err == nil && markOf(account) != token.mark {
		return money.Refuse(money.Denied, "token %q is for an earlier account %q, which a restore of the ledger lost; make another", token.Name, token.Account)
	}
	return err
}

// bind returns the mark that is kept for a token. The first call takes it from the ledger.
// It has a file of its own, because rewriting the token's could undo a revocation.
func (s *Server) bind(ctx context.Context, token Token) (string, error) {
	path := filepath.Join(string(s.config.Tokens), ".accounts", token.id)
	mark, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(string(mark), noAccount), err
	}
	mark = []byte(noAccount)
	if account, err := s.admin.GetAccount(ctx, &pb.GetAccountRequest{Account: token.Account}); err == nil {
		mark = []byte(markOf(account))
	} else if connect.CodeOf(err) != connect.CodeNotFound {
		return "", err
	}
	err = durable.Create(path, func(draft string) error { return durable.WriteFile(draft, mark, 0o600) })
	if errors.Is(err, fs.ErrExist) { // Another call was first.
		mark, err = os.ReadFile(path)
	}
	return string(mark), err
}

// bindOldTokens binds every customer's token that an earlier release made. It does the work once.
func (s *Server) bindOldTokens(ctx context.Context) error {
	if s.oldTokensBound.Load() {
		return nil
	}
	names, err := s.config.Tokens.names()
	if err != nil {
		return err
	}
	for _, name := range names {
		// A file that cannot be read opens nothing.
		if file, err := s.config.Tokens.read(name); err == nil && file.Account != "" && file.MakerUnknown {
			if _, err := s.bind(ctx, file.token()); err != nil {
				return err
			}
		}
	}
	s.oldTokensBound.Store(true)
	return nil
}

// bindOldTokensAtStart tries until the ledger answers.
func (s *Server) bindOldTokensAtStart(ctx context.Context) {
	for {
		err := s.bindOldTokens(ctx)
		if err == nil || !pace.Sleep(ctx, 5*time.Second) {
			return
		}
		slog.Warn("could not yet bind older tokens to their accounts", "error", err)
	}
}
