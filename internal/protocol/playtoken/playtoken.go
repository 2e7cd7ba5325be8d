// Package playtoken makes and reads playback tokens. They are JWTs, signed by HS256, so that a backend can use any library.
package playtoken

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// MaxBytes bounds the work that a stranger's token can cause.
const MaxBytes = 2048

// A Grant is what a token opens.
type Grant struct {
	// PlaybackID names a channel. Another channel of the same name has another.
	PlaybackID string
	// Recording, if set, narrows it from all of the channel's video to one recording.
	Recording string
}

// Covers reports whether the grant opens what a request wants.
func (g Grant) Covers(wanted Grant) bool {
	return g.PlaybackID == wanted.PlaybackID && (g.Recording == "" || g.Recording == wanted.Recording)
}

type claims struct {
	jwt.RegisteredClaims
	Recording RecordingClaim `json:"recording,omitempty"`
}

// A RecordingClaim may be left out, but not be empty or null. A backend's unset variable would otherwise open the whole channel.
type RecordingClaim string

// UnmarshalJSON refuses all but text that is not empty.
func (c *RecordingClaim) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, (*string)(c)) != nil || *c == "" {
		return ErrNoRecording
	}
	return nil
}

// Sign returns a token. The key is the text of the secret itself.
func Sign(keyID, secret string, grant Grant, expires time.Time) (string, error) {
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims{
		jwt.RegisteredClaims{Subject: grant.PlaybackID, ExpiresAt: jwt.NewNumericDate(expires)}, RecordingClaim(grant.Recording),
	})
	token.Header["kid"] = keyID
	return token.SignedString([]byte(secret))
}

// These are all of Verify's errors. Viewers see them, and none quotes the token.
var (
	ErrMalformed   = errors.New("the playback token is not a JWT of at most 2,048 bytes, with text for kid and sub, and a number for exp")
	ErrUnknownKey  = errors.New("the playback token's kid is revoked, or is not a signing key of this channel's account")
	ErrForged      = errors.New("the playback token is not signed by HS256 with its key's secret")
	ErrExpired     = errors.New("the playback token has expired")
	ErrEndless     = errors.New("the playback token's exp is over ten years away; give it in seconds since 1970, not in ms")
	ErrNoRecording = errors.New("the playback token's recording is not an ID; leave it out to open the whole channel")
	ErrEarly       = errors.New("the playback token is not valid yet")
)

var parser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithExpirationRequired(), jwt.WithStrictDecoding())

// Verify returns what a token opens now. secretOf returns nothing for a key that may not sign it.
func Verify(token string, secretOf func(keyID string) string) (Grant, error) {
	if len(token) > MaxBytes {
		return Grant{}, ErrMalformed
	}
	var c claims
	_, err := parser.ParseWithClaims(token, &c, func(t *jwt.Token) (any, error) {
		keyID, ok := t.Header["kid"].(string)
		if !ok {
			return nil, ErrMalformed
		}
		if secret := secretOf(keyID); secret != "" {
			return []byte(secret), nil
		}
		return nil, ErrUnknownKey
	})
	switch {
	case err == nil && c.ExpiresAt.After(time.Now().AddDate(10, 0, 0)):
		return Grant{}, ErrEndless
	case err == nil:
		return Grant{c.Subject, string(c.Recording)}, nil
	case errors.Is(err, ErrNoRecording):
		return Grant{}, ErrNoRecording
	case errors.Is(err, ErrUnknownKey):
		return Grant{}, ErrUnknownKey
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		return Grant{}, ErrForged
	case errors.Is(err, jwt.ErrTokenExpired):
		return Grant{}, ErrExpired
	case errors.Is(err, jwt.ErrTokenNotValidYet):
		return Grant{}, ErrEarly
	}
	return Grant{}, ErrMalformed
}
