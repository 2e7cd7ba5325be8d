package api

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/proof"
)

// The scopes of tokens.
const (
	ScopeRead     = "read"
	ScopeChannels = "channels"
	ScopeModerate = "moderate"
	ScopeAccounts = "accounts"
	ScopeMoney    = "money"
	ScopeTokens   = "tokens"
)

// Scopes returns them all.
func Scopes() []string {
	return []string{ScopeRead, ScopeChannels, ScopeModerate, ScopeAccounts, ScopeMoney, ScopeTokens}
}

const (
	maxTokens = 10_000
	// tokenVersion 2 added the expiry, and took money out of the scope accounts. 3 added the maker.
	tokenVersion = 3
)

// A Token says what its bearer may do.
type Token struct {
	Name    string    `json:"name"`
	Scopes  []string  `json:"scopes"`
	Account string    `json:"account,omitempty" doc:"The only account that it reaches."`
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero" doc:"It is refused from then on."`
	Secret  string    `json:"token,omitempty" doc:"It is shown once, when it is made."`

	Maker        string `json:"maker,omitempty" doc:"The token that made it, and with which it is revoked. It is absent if the tombola command made it."`
	MakerUnknown bool   `json:"maker_unknown,omitempty" doc:"It is from a release that kept no makers, so no other's revocation reaches it."`

	// mark is the last part of the secret of a token for one account, unless an earlier release made it.
	mark string
	// id tells it from other tokens that have had its name, and makerID does so for its maker.
	id, makerID string
	// makers is the length of its chain of makers.
	makers int
}

type tokenFile struct {
	Version int `json:"version"`
	Token
	Hash    []byte `json:"hash"`
	ID      string `json:"id"`
	MakerID string `json:"maker_id,omitempty"`
}

func (f tokenFile) token() Token {
	f.id, f.makerID = f.ID, f.MakerID
	return f.Token
}

// Tokens is a folder with a file for each. A file holds only a hash of its secret, and is read at every request.
type Tokens string

func (t Tokens) path(name string) string { return filepath.Join(string(t), name+".json") }

func checkToken(token Token) error {
	if len(token.Scopes) == 0 {
		return money.Refuse(money.Invalid, "a token needs one or more of the scopes %s", strings.Join(Scopes(), ", "))
	}
	for _, scope := range token.Scopes {
		if !slices.Contains(Scopes(), scope) {
			return money.Refuse(money.Invalid, "%.40q is no scope; choose from %s", scope, strings.Join(Scopes(), ", "))
		}
		if token.Account != "" && scope != ScopeRead && scope != ScopeChannels {
			return money.Refuse(money.Invalid, "a token for one account can have only the scopes read and channels, not %s", scope)
		}
	}
	if token.Expires.UTC().Year() > 9999 {
		return money.Refuse(money.Invalid, "a token cannot expire after the year 9999 in UTC; give no time, and it never will")
	}
	if token.expired(time.Now()) {
		return money.Refuse(money.Invalid, "the token would have expired at %s; give a time in the future", token.Expires.Format(time.RFC3339))
	}
	return nil
}

func (t Token) expired(date time.Time) bool { return !t.Expires.IsZero() && !date.Before(t.Expires) }

// hasExpired goes by the network's date, since this machine's clock may be wrong.
func (s *Server) hasExpired(ctx context.Context, t Token) bool {
	if t.Expires.IsZero() {
		return false
	}
	if _, heard := s.admin.Date(); !heard {
		s.ledgerAnswers(ctx)
	}
	date, _ := s.admin.Date()
	return t.expired(date)
}

// Grant is like Create, for a token that may name an account. That must exist, or the token would reach whoever took the name later.
func (t Tokens) Grant(ctx context.Context, admin manage.Client, token Token) (Token, error) {
	if token.Account != "" {
		if err := errors.Join(money.CheckName("account", token.Account), checkToken(token)); err != nil {
			return Token{}, err
		}
		account, err := admin.GetAccount(ctx, &pb.GetAccountRequest{Account: token.Account})
		if err != nil {
			return Token{}, err
		}
		if account.Deleted {
			return Token{}, money.Refuse(money.Unknown, "account %q is deleted", token.Account)
		}
		token.mark = markOf(account)
	}
	return t.Create(token)
}

// Create returns the token with its secret.
func (t Tokens) Create(token Token) (Token, error) {
	name := token.Name
	token.Scopes = slices.Compact(slices.Sorted(slices.Values(token.Scopes)))
	token.Created, token.Expires = time.Now().UTC().Truncate(time.Second), token.Expires.UTC()
	if err := errors.Join(money.CheckName("token", name), checkToken(token)); err != nil {
		return Token{}, err
	}
	if names, _ := t.names(); len(names) >= maxTokens {
		return Token{}, money.Refuse(money.Full, "the limit is %d tokens; revoke some", maxTokens)
	}
	t.removeOrphan(name)
	token, err := t.save(tokenFile{Token: token, ID: rand.Text(), MakerID: token.makerID}, func(path string, text []byte) error {
		return durable.Create(path, func(draft string) error { return durable.WriteFile(draft, text, 0o600) })
	})
	if errors.Is(err, fs.ErrExist) {
		return Token{}, money.Refuse(money.Taken, "token %q exists; revoke it, or choose another name", name)
	}
	return token, err
}

// save gives a token a new secret, and has write store its file. It returns the token with that secret.
func (t Tokens) save(file tokenFile, write func(path string, text []byte) error) (Token, error) {
	secret := file.Name + "." + strings.ToLower(rand.Text())
	if file.mark != "" {
		secret += "." + file.mark
	}
	file.Version, file.Hash = tokenVersion, new(proof.Sum([]byte(secret)))[:]
	text, err := json.Marshal(file)
	if err == nil {
		err = write(t.path(file.Name), text)
	}
	file.Secret = secret
	return file.token(), err
}

// A TokenList has them in order of name, without their secrets.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// List returns them all.
func (t Tokens) List() (TokenList, error) {
	list := TokenList{[]Token{}}
	names, err := t.names()
	for _, name := range names {
		if file, err := t.readValid(name); err == nil {
			list.Tokens = append(list.Tokens, file.token())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return list, err
		}
	}
	return list, err
}

func (t Tokens) names() (names []string, err error) {
	files, err := os.ReadDir(string(t))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range files {
		if name, ok := strings.CutSuffix(entry.Name(), ".json"); ok {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

func (t Tokens) read(name string) (file tokenFile, err error) {
	if money.CheckName("token", name) != nil {
		return file, fs.ErrNotExist
	}
	text, err := os.ReadFile(t.path(name))
	if err == nil && (json.Unmarshal(text, &file) != nil || file.Version < 1 || file.Version > tokenVersion) {
		err = fmt.Errorf("token file %s is damaged or from a newer build; revoke the token", t.path(name))
	}
	if file.Version == 1 && slices.Contains(file.Scopes, ScopeAccounts) {
		file.Scopes = slices.Sorted(slices.Values(append(file.Scopes, ScopeMoney)))
	}
	if file.Version < 3 {
		file.ID, file.MakerUnknown = hex.EncodeToString(file.Hash), true
	}
	return file, err
}

// find returns fs.ErrNotExist for a secret that is no token's.
func (t Tokens) find(secret string) (Token, error) {
	name, rest, _ := strings.Cut(secret, ".")
	file, err := t.readValid(name)
	_, file.mark, _ = strings.Cut(rest, ".")
	if err == nil && subtle.ConstantTimeCompare(file.Hash, new(proof.Sum([]byte(secret)))[:]) != 1 {
		return Token{}, fs.ErrNotExist
	}
	return file.token(), err
}
