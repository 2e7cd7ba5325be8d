package api

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReleasedTokensKeepAllThatTheyCouldDo(t *testing.T) {
	tokens := Tokens("testdata/released-tokens")
	backend, err := tokens.find("backend.2mo6sawoe5slv4dvlihagervvs")
	require.NoError(t, err)
	require.ElementsMatch(t, Scopes(), backend.Scopes)
	require.False(t, backend.expired(time.Now()))

	site, err := tokens.find("site.fr7z77sm4hagck5pio6cz3redl")
	require.NoError(t, err)
	require.Equal(t, Token{Name: "site", Scopes: []string{ScopeChannels, ScopeRead}, Account: "acme", Created: backend.Created, MakerUnknown: true, id: site.id}, site)

	list, err := tokens.List()
	require.NoError(t, err)
	require.Equal(t, []Token{backend, site}, list.Tokens)
	_, err = tokens.find("site.2mo6sawoe5slv4dvlihagervvs")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
