package playtoken

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func secretOf(keyID string) string {
	if keyID == "site" {
		return "secret"
	}
	return ""
}

func TestEachFaultOfATokenIsNamed(t *testing.T) {
	soon := time.Now().Add(time.Minute).Unix()
	sign := func(method jwt.SigningMethod, kid, key any, claims jwt.MapClaims) string {
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = kid
		text, err := token.SignedString(key)
		require.NoError(t, err)
		return text
	}
	hs256, secret, good := jwt.SigningMethodHS256, []byte("secret"), jwt.MapClaims{"sub": "news.1", "exp": soon, "viewer": 7, "iat": soon}
	for token, want := range map[string]error{
		sign(hs256, "site", secret, good):                                           nil,
		sign(hs256, "site", []byte("guess"), good):                                  ErrForged,
		sign(jwt.SigningMethodHS512, "site", secret, good):                          ErrForged,
		sign(jwt.SigningMethodNone, "site", jwt.UnsafeAllowNoneSignatureType, good): ErrForged,
		sign(hs256, "gone", secret, good):                                           ErrUnknownKey,
		sign(hs256, 7, secret, good):                                                ErrMalformed,

		sign(hs256, "site", secret, jwt.MapClaims{"sub": "news.1"}):                                   ErrMalformed,
		sign(hs256, "site", secret, jwt.MapClaims{"sub": "news.1", "exp": soon, "recording": ""}):     ErrNoRecording,
		sign(hs256, "site", secret, jwt.MapClaims{"sub": "news.1", "exp": soon, "recording": nil}):    ErrNoRecording,
		sign(hs256, "site", secret, jwt.MapClaims{"exp": soon - 61}):                                  ErrExpired,
		sign(hs256, "site", secret, jwt.MapClaims{"exp": soon * 1000}):                                ErrEndless,
		sign(hs256, "site", secret, jwt.MapClaims{"exp": soon, "nbf": soon}):                          ErrEarly,
		sign(hs256, "site", secret, jwt.MapClaims{"exp": soon, "sub": strings.Repeat("x", MaxBytes)}): ErrMalformed,
	} {
		grant, err := Verify(token, secretOf, time.Now())
		require.Equal(t, want, err, token)
		require.Equal(t, want == nil, grant.Covers(Grant{PlaybackID: "news.1"}), token)
	}
}

func TestClaimsAreReadAsTheStandardSays(t *testing.T) {
	soon := time.Now().Add(time.Minute).Unix()
	for name, c := range map[string]struct {
		header, claims map[string]any
		want           error
	}{
		"a numeric jti":     {nil, jwt.MapClaims{"jti": 7, "iss": 8}, nil},
		"a quoted exp":      {nil, jwt.MapClaims{"exp": fmt.Sprint(soon)}, nil},
		"our aud":           {nil, jwt.MapClaims{"aud": []string{"chat", "tombola"}}, nil},
		"another's aud":     {nil, jwt.MapClaims{"aud": "chat"}, ErrAudience},
		"crit":              {map[string]any{"crit": []string{"b64"}}, nil, ErrCritical},
		"a huge nbf":        {nil, jwt.MapClaims{"nbf": 1e19}, ErrEarly},
		"a fast backend":    {nil, jwt.MapClaims{"nbf": soon - 50}, nil},
		"a huge exp":        {nil, jwt.MapClaims{"exp": 1e19}, ErrEndless},
		"EXP for exp":       {nil, jwt.MapClaims{"exp": nil, "EXP": soon}, ErrMalformed},
		"NBF and Recording": {nil, jwt.MapClaims{"NBF": soon, "Recording": 1}, nil},
	} {
		claims := jwt.MapClaims{"sub": "news.1", "exp": soon}
		maps.Copy(claims, c.claims)
		maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
		token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
		token.Header["kid"] = "site"
		maps.Copy(token.Header, c.header)
		text, err := token.SignedString([]byte("secret"))
		require.NoError(t, err)
		_, err = Verify(text, secretOf, time.Now())
		assert.Equal(t, c.want, err, name)
	}
}

func TestARecordingsTokenOpensNothingElse(t *testing.T) {
	channel, recording := Grant{PlaybackID: "news.1"}, Grant{PlaybackID: "news.1", Recording: "news.a"}
	require.True(t, channel.Covers(recording))
	require.True(t, recording.Covers(recording))
	for _, other := range []Grant{channel, {PlaybackID: "news.1", Recording: "news.b"}, {PlaybackID: "news.2", Recording: "news.a"}} {
		require.False(t, recording.Covers(other), other)
	}
}

func BenchmarkVerify(b *testing.B) {
	token, err := Sign("site", "secret", Grant{PlaybackID: "news.0123456789abcdef"}, time.Now().Add(time.Hour))
	for b.ReportAllocs(); b.Loop() && err == nil; {
		_, err = Verify(token, secretOf, time.Now())
	}
	require.NoError(b, err)
}
