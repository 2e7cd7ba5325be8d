// Package playtoken makes and reads playback tokens. They are JWTs, signed by HS256, so that a backend can use any library.
package playtoken

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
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
	// Admin, if set, names the admin that had it made. It ends when that one's key is revoked.
	Admin string
	// ByOwner says that the ledger made it for an account's own key. One that it made before version 7 has neither.
	ByOwner bool
	// ID is its jti, if it has one.
	ID string
	// ForReview also opens a suspended channel's recordings, from any site. It counts only with Admin, under the built-in key.
	ForReview bool
	// KeyID is set by Verify.
	KeyID string
}

// Covers reports whether the grant opens what a request wants.
func (g Grant) Covers(wanted Grant) bool {
	return g.PlaybackID == wanted.PlaybackID && (g.Recording == "" || g.Recording == wanted.Recording)
}

// These are named so that no backend's own claim is taken for them.
const adminClaim, ownerClaim, reviewClaim = "tombola_admin", "tombola_owner", "tombola_review"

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
	claims := jwt.MapClaims{
		"sub": grant.PlaybackID, "exp": expires.Unix(), "jti": grant.ID, "recording": grant.Recording,
		adminClaim: grant.Admin, ownerClaim: grant.ByOwner, reviewClaim: grant.ForReview,
	}
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == "" || value == false })
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
	token.Header["kid"] = keyID
	return token.SignedString([]byte(secret))
}

// These are all of Verify's errors. Viewers see them, and none quotes the token.
var (
	ErrMalformed   = errors.New("the playback token is not a JWT of at most 2,048 bytes, with text for kid and sub, and numbers for exp and any nbf")
	ErrUnknownKey  = errors.New("the playback token's kid is revoked, or is not a signing key of this channel's account")
	ErrForged      = errors.New("the playback token is not signed by HS256 with its key's secret")
	ErrExpired     = errors.New("the playback token has expired")
	ErrEndless     = errors.New("the playback token's exp is over ten years away; give it in seconds since 1970, not in ms")
	ErrNoRecording = errors.New("the playback token's recording is not an ID; leave it out to open the whole channel")
	ErrEarly       = errors.New("the playback token is not valid yet; check its nbf, and the clock of the machine that signed it")
	ErrAudience    = errors.New(`the playback token's aud does not name "` + audience + `"; name that, or leave aud out`)
	ErrCritical    = errors.New("the playback token's header has crit, and no extension is understood here; leave it out")
)

// audience is what a token with an aud must name.
const audience = "tombola"

// The library's own checks of claims overflow on a large number.
var parser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithoutClaimsValidation(), jwt.WithStrictDecoding(), jwt.WithJSONNumber())

// Verify returns what a token opens at that date. secretOf returns nothing for a key that may not sign it.
func Verify(token string, secretOf func(keyID string) string, date time.Time) (Grant, error) {
	if len(token) > MaxBytes {
		return Grant{}, ErrMalformed
	}
	claims := jwt.MapClaims{} // A struct would match names in any letter case.
	parsed, err := parser.ParseWithClaims(token, claims, func(t *jwt.Token) (any, error) {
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
	case errors.Is(err, ErrUnknownKey):
		return Grant{}, ErrUnknownKey
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		return Grant{}, ErrForged
	case err != nil:
		return Grant{}, ErrMalformed
	}
	if _, critical := parsed.Header["crit"]; critical {
		return Grant{}, ErrCritical
	}
	if err := cmp.Or(checkTimes(claims, date), checkAudience(claims)); err != nil {
		return Grant{}, err
	}
	return grantOf(parsed.Header, claims)
}

// HasExpired is for a token that Verify has accepted earlier.
func HasExpired(token string, date time.Time) bool {
	claims := jwt.MapClaims{}
	_, _, err := parser.ParseUnverified(token, claims)
	return err == nil && errors.Is(checkTimes(claims, date), ErrExpired)
}

// nbfLeeway is how many seconds a backend's clock may be ahead. Many libraries set nbf to their own date, and players do not ask again after a 403.
const nbfLeeway = 15

func checkTimes(claims jwt.MapClaims, date time.Time) error {
	const tenYears = 10 * 365.25 * 24 * 60 * 60
	now := float64(date.UnixMilli()) / 1000
	expires, hasExpiry := seconds(claims["exp"])
	begins, hasBeginning := seconds(claims["nbf"])
	switch {
	case !hasExpiry, !hasBeginning && claims["nbf"] != nil:
		return ErrMalformed
	case expires <= now:
		return ErrExpired
	case expires > now+tenYears:
		return ErrEndless
	case math.Floor(begins) > now+nbfLeeway:
		return ErrEarly
	}
	return nil
}

// seconds reads a date, which some backends write in quotes.
func seconds(claim any) (value float64, ok bool) {
	text, _ := claim.(string)
	number, _ := claim.(json.Number)
	if json.Unmarshal([]byte(text+number.String()), &claim) != nil {
		return 0, false
	}
	value, ok = claim.(float64)
	return value, ok
}

// idOf reads a jti, where a backend may put its user's id as a number. A whole one keeps every digit, and 42.0 is 42.
func idOf(claim any) string {
	number, isNumber := claim.(json.Number)
	if !isNumber {
		text, _ := claim.(string)
		return text
	}
	if whole, fraction, _ := strings.Cut(number.String(), "."); !strings.ContainsAny(whole, "eE") && strings.Trim(fraction, "0") == "" {
		return whole
	}
	value, _ := number.Float64() // One that is too large is infinite.
	return strconv.FormatFloat(value, 'f', -1, 64)
}

func checkAudience(claims jwt.MapClaims) error {
	if named, _ := claims.GetAudience(); claims["aud"] != nil && !slices.Contains(named, audience) {
		return ErrAudience
	}
	return nil
}

func grantOf(header map[string]any, claims jwt.MapClaims) (grant Grant, _ error) {
	grant.KeyID, _ = header["kid"].(string)
	grant.ByOwner, _ = claims[ownerClaim].(bool)
	grant.Admin, _ = claims[adminClaim].(string)
	grant.ForReview, _ = claims[reviewClaim].(bool)
	grant.ID = idOf(claims["jti"])
	grant.Recording, _ = claims["recording"].(string)
	// A backend's unset variable must not open the whole channel.
	if _, narrowed := claims["recording"]; narrowed && grant.Recording == "" {
		return Grant{}, ErrNoRecording
	}
	var named bool
	if grant.PlaybackID, named = claims["sub"].(string); !named {
		return Grant{}, ErrMalformed
	}
	return grant, nil
}
