package playtoken

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func TestANumberInJTIKeepsEveryDigit(t *testing.T) {
	for number, want := range map[json.Number]string{
		"1234567890123456789": "1234567890123456789", "-9223372036854775807.0": "-9223372036854775807", "42": "42", "42.0": "42", "4.2e1": "42", "1e3": "1000", "4.5": "4.5",
	} {
		token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "news.1", "exp": time.Now().Unix() + 60, "jti": number})
		token.Header["kid"] = "site"
		text, err := token.SignedString([]byte("secret"))
		require.NoError(t, err)
		grant, err := Verify(text, secretOf, time.Now())
		require.NoError(t, err)
		require.Equal(t, want, grant.ID)
	}
}
