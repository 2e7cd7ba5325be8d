package api

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

type newAccount struct {
	Name    name   `json:"name" doc:"No account may ever have had it."`
	Owner   string `json:"owner,omitempty" maxLength:"64" doc:"A broadcaster's own public key, in hex. Without it, the API makes a key and holds it."`
	RateCap uint32 `json:"rate_cap,omitempty" maximum:"4294967295" doc:"The highest worker's rate that it pays. 0 takes the default."`
}

type accountChange struct {
	RateCap uint32 `json:"rate_cap" maximum:"4294967295" doc:"0 takes the default."`
}

type transfer struct {
	ID      string `json:"id" minLength:"1" maxLength:"128" doc:"Your reference, such as an invoice number. A repeat with the same one moves nothing."`
	Deposit uint64 `json:"deposit,omitempty" maximum:"4611686018427387904"`
	Reserve uint64 `json:"reserve,omitempty" maximum:"4611686018427387904"`
}

type namedBody[T any] struct {
	Named
	Body T
}

func (b *namedBody[T]) content() any { return b.Body }

func (s *Server) routeAccounts() {
	route(s, call{"createAccount", "POST /v1/accounts", ScopeAccounts, "Create an account", http.StatusCreated}, s.createAccount)
	route(s, call{"listAccounts", "GET /v1/accounts", ScopeRead, "List accounts by name", 0},
		func(ctx context.Context, token Token, in *Paged) (manage.Accounts, error) {
			if token.Account == "" {
				return s.admin.Accounts(ctx, manage.Page(*in))
			}
			own, err := s.account(ctx, token.Account)
			if own.Name <= in.After {
				return manage.Accounts{Accounts: []manage.Account{}}, err
			}
			return manage.Accounts{Accounts: []manage.Account{own}}, err
		})
	route(s, call{"getAccount", "GET /v1/accounts/{name}", ScopeRead, "Show an account's balances", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Account, error) {
			if _, err := token.reach(in.Name); err != nil {
				return manage.Account{}, err
			}
			return s.account(ctx, in.Name)
		})
	route(s, call{"changeAccount", "PATCH /v1/accounts/{name}", ScopeAccounts, "Set the highest rate that an account pays", 0},
		func(ctx context.Context, _ Token, in *namedBody[accountChange]) (manage.Account, error) {
			return manage.DescribeAccount(s.admin.SetRateCap(ctx, &pb.SetRateCapRequest{Account: in.Name, RateCap: in.Body.RateCap}))
		})
	route(s, call{"limitAccount", "PATCH /v1/accounts/{name}/limits", ScopeAccounts, "Set or lift the limits of the channels that are created from now on", 0},
		func(ctx context.Context, _ Token, in *namedBody[Limits]) (manage.Account, error) {
			return manage.DescribeAccount(s.admin.UpdateAccount(ctx, &pb.UpdateAccountRequest{Account: in.Name, Limits: in.Body.record()}))
		})
	route(s, call{"setAccountDefaults", "PATCH /v1/accounts/{name}/defaults", ScopeChannels, "Choose the settings of the channels that are created from now on", 0},
		func(ctx context.Context, token Token, in *namedBody[manage.AccountDefaults]) (manage.AccountDefaults, error) {
			name, err := token.reach(in.Name)
			if err != nil {
				return manage.AccountDefaults{}, err
			}
			account, err := manage.DescribeAccount(s.admin.UpdateAccount(ctx, &pb.UpdateAccountRequest{Account: name, OnDemandDefault: &in.Body.OnDemand}))
			return account.Defaults, err // Its balances take the scope to read.
		})
	route(s, call{"fundAccount", "POST /v1/accounts/{name}/fund", ScopeMoney, "Add to the deposit and the reserve", 0},
		func(ctx context.Context, _ Token, in *namedBody[transfer]) (manage.Account, error) {
			t := in.Body
			return manage.DescribeAccount(s.admin.FundAccount(ctx, &pb.FundAccountRequest{RequestId: t.ID, Account: in.Name, Deposit: t.Deposit, Reserve: t.Reserve}))
		})
	route(s, call{"withdrawFunds", "POST /v1/accounts/{name}/withdraw", ScopeMoney, "Take money out, after the unlock period", 0}, s.withdraw)
	route(s, call{"suspendAccount", "POST /v1/accounts/{name}/suspend", ScopeModerate, "End its channels' broadcasts, and refuse new ones", 0}, s.suspendAccount(true))
	route(s, call{"resumeAccount", "POST /v1/accounts/{name}/resume", ScopeModerate, "Lift an account's suspension", 0}, s.suspendAccount(false))
	routeDeletion(s, call{"deleteAccount", "DELETE /v1/accounts/{name}", ScopeAccounts, "Delete an account that has no channels and no money", 0},
		func(ctx context.Context, _ Token, in *Named) error {
			_, err := s.admin.UpdateAccount(ctx, &pb.UpdateAccountRequest{Account: in.Name, Delete: true})
			return err
		})
}

func (s *Server) account(ctx context.Context, name string) (manage.Account, error) {
	return manage.DescribeAccount(s.admin.GetAccount(ctx, &pb.GetAccountRequest{Account: name}))
}

func (s *Server) createAccount(ctx context.Context, _ Token, in *body[newAccount]) (none manage.Account, _ error) {
	name := string(in.Body.Name)
	// An old token of a lost account must not be bound to this one.
	if err := s.bindOldTokens(ctx); err != nil {
		return none, err
	}
	// The ledger refuses these too, but by then a key would have been made for another's account.
	switch old, err := s.account(ctx, name); {
	case err == nil && old.State == "deleted":
		return none, money.Refuse(money.Taken, "account %q was deleted, and its totals keep the name; choose another", name)
	case err == nil:
		return none, money.Refuse(money.Taken, "account %q exists; choose another name", name)
	case err != nil && connect.CodeOf(err) != connect.CodeNotFound:
		return none, err
	}
	var owner proof.Key
	if in.Body.Owner == "" {
		id, err := identity.Keep(s.config.AccountKey(name))
		if err != nil {
			return none, err
		}
		owner = id.Key()
	} else if err := owner.UnmarshalText([]byte(in.Body.Owner)); err != nil {
		return none, money.Refuse(money.Invalid, "owner: %v", err)
	}
	return manage.DescribeAccount(s.admin.CreateAccount(ctx, &pb.CreateAccountRequest{Name: name, Owner: owner[:], RateCap: in.Body.RateCap, Nonce: []byte(rand.Text())}))
}

func (s *Server) withdraw(ctx context.Context, _ Token, in *namedBody[transfer]) (manage.Account, error) {
	owner, err := s.ownerOf(ctx, in.Name)
	if err != nil {
		return manage.Account{}, err
	}
	defer owner.Close()
	t := in.Body
	return manage.DescribeAccount(owner.WithdrawFunds(ctx, &pb.WithdrawFundsRequest{RequestId: t.ID, Account: in.Name, Deposit: t.Deposit, Reserve: t.Reserve}))
}

func (s *Server) suspendAccount(suspended bool) func(context.Context, Token, *Named) (manage.Account, error) {
	return func(ctx context.Context, _ Token, in *Named) (manage.Account, error) {
		return manage.DescribeAccount(s.admin.UpdateAccount(ctx, &pb.UpdateAccountRequest{Account: in.Name, Suspended: new(suspended)}))
	}
}

// ownerOf returns a client with the key of an account that is hosted here. The caller closes it.
func (s *Server) ownerOf(ctx context.Context, account string) (none manage.Client, _ error) {
	if err := money.CheckName("account", account); err != nil {
		return none, err
	}
	if err := s.checkKey(ctx); err != nil {
		return none, err
	}
	id, err := identity.Load(s.config.AccountKey(account))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = s.account(ctx, account); err == nil {
			err = money.Refuse(money.Unmet, "this API does not hold the key of account %q; its owner must do this, with the tombola command. If the key is lost, staff can run `tombola account set-owner`", account)
		}
	}
	if err != nil {
		return none, err
	}
	return manage.New(s.config.Network, id), nil
}
