package api

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

// Moderator returns the name of a token that may sign in to the console, or says why it may not.
func (t Tokens) Moderator(secret string) (name string, _ error) {
	switch token, err := t.find(secret); {
	case errors.Is(err, fs.ErrNotExist), err == nil && token.expired(time.Now()):
		return "", errors.New("this is no token of the API, or it is revoked or has expired")
	case err != nil:
		return "", explain(err)
	case !slices.Contains(token.Scopes, ScopeRead) || !slices.Contains(token.Scopes, ScopeModerate):
		return "", fmt.Errorf("token %q needs the scopes read and moderate", token.Name)
	default:
		return token.Name, nil
	}
}
