package playtoken

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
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
		grant, err := Verify(token, secretOf)
		require.Equal(t, want, err, token)
		require.Equal(t, want == nil, grant.Covers(Grant{PlaybackID: "news.1"}), token)
	}
}

func TestARecordingsTokenOpensNothingElse(t *testing.T) {
	channel, recording := Grant{PlaybackID: "news.1"}, Grant{"news.1", "news.a"}
	require.True(t, channel.Covers(recording))
	require.True(t, recording.Covers(recording))
	for _, other := range []Grant{channel, {"news.1", "news.b"}, {"news.2", "news.a"}} {
		require.False(t, recording.Covers(other), other)
	}
}

func BenchmarkVerify(b *testing.B) {
	token, err := Sign("site", "secret", Grant{PlaybackID: "news.0123456789abcdef"}, time.Now().Add(time.Hour))
	for b.ReportAllocs(); b.Loop() && err == nil; {
		_, err = Verify(token, secretOf)
	}
	require.NoError(b, err)
}
