package api

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestReleasedTokensKeepTheirScopesAndExpiry(t *testing.T) {
	tokens := Tokens("testdata/released-21d8135")
	billing, err := tokens.find("billing.ztxr5u7vqq4cs2ln2novi355ph")
	require.NoError(t, err)
	require.Equal(t, []string{ScopeAccounts, ScopeRead}, billing.Scopes)
	require.Equal(t, time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC), billing.Expires)

	site, err := tokens.find("site.drfxdqzxv6yspggsloo5wv73km")
	require.NoError(t, err)
	require.Equal(t, Token{Name: "site", Scopes: []string{ScopeChannels}, Account: "acme", Created: site.Created, MakerUnknown: true, id: site.id}, site)
}

// Its file would be the same if the tombola command had made it.
func TestATokenOfAReleaseThatKeptNoMakersIsRevokedWithItsMaker(t *testing.T) {
	if knownbug.Fails(t, "it outlived its maker") {
		return
	}
	tokens := Tokens(t.TempDir())
	require.NoError(t, os.CopyFS(string(tokens), os.DirFS("testdata/released-tokens")))
	descendants, err := tokens.Revoke("backend")
	require.NoError(t, err)
	require.Equal(t, []string{"site"}, descendants, "it outlived its maker")
}
