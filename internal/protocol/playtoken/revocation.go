package playtoken

import (
	"errors"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/tombola-live/tombola/proof"
)

// ErrRevoked is for viewers.
var ErrRevoked = errors.New("the playback token is revoked")

// A Mark is what the ledger keeps of a revoked token, or of a revoked jti.
type Mark [16]byte

func markOf(kind, text string) Mark {
	sum := proof.Sum([]byte("tombola/revoked-" + kind + "/1\x00" + text))
	return Mark(sum[:len(Mark{})])
}

// MarkOfToken covers what is signed, so no other spelling of a signature could escape it.
func MarkOfToken(token string) Mark {
	return markOf("token", token[:max(strings.LastIndexByte(token, '.'), 0)])
}

// MarkOfID is for all tokens with this jti.
func MarkOfID(id string) Mark { return markOf("id", id) }

// Read returns what a token claims, and its expiry. It does not check the signature.
func Read(token string) (Grant, time.Time, error) {
	claims := jwt.MapClaims{}
	parsed, _, err := parser.ParseUnverified(token, claims)
	expires, hasExpiry := seconds(claims["exp"])
	if len(token) > MaxBytes || err != nil || !hasExpiry {
		return Grant{}, time.Time{}, ErrMalformed
	}
	const year9999 = 253_370_764_800
	grant, err := grantOf(parsed.Header, claims)
	return grant, time.Unix(int64(min(max(expires, 0), year9999))+1, 0), err
}
