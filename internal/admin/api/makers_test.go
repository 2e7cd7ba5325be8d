package api

import (
	"fmt"
	"io/fs"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A family makes tokens as the API does, and remembers their secrets.
type family struct {
	t       *testing.T
	tokens  Tokens
	secrets map[string]string
}

func newFamily(t *testing.T) family {
	f := family{t, Tokens(t.TempDir()), map[string]string{}}
	f.create("root")
	return f
}

func (f family) create(name string) {
	token, err := f.tokens.Create(Token{Name: name, Scopes: Scopes()})
	require.NoError(f.t, err)
	f.secrets[name] = token.Secret
}

func (f family) find(name string) Token {
	token, err := f.tokens.find(f.secrets[name])
	require.NoError(f.t, err, name)
	return token
}

func (f family) grant(maker Token, child string) error {
	s := &Server{config: Config{Tokens: f.tokens}}
	token, err := s.createToken(f.t.Context(), maker, &body[newToken]{newToken{Name: name(child), Scopes: Scopes()}})
	f.secrets[child] = token.Secret
	return err
}

func (f family) requireRefused(names ...string) {
	for _, name := range names {
		_, err := f.tokens.find(f.secrets[name])
		require.ErrorIs(f.t, err, fs.ErrNotExist, name)
	}
}

func TestARevocationReachesEveryDescendantAndNoOther(t *testing.T) {
	f := newFamily(t)
	for _, pair := range [][2]string{{"root", "leaked"}, {"root", "sibling"}, {"leaked", "z-child"}, {"z-child", "a-grandchild"}} {
		require.NoError(t, f.grant(f.find(pair[0]), pair[1]))
	}
	require.Equal(t, "z-child", f.find("a-grandchild").Maker)
	require.NoError(t, os.WriteFile(f.tokens.path("damaged"), []byte("{"), 0o600))

	descendants, err := f.tokens.Revoke("leaked")
	require.NoError(t, err)
	require.Equal(t, []string{"a-grandchild", "z-child"}, descendants)
	f.requireRefused("leaked", "z-child", "a-grandchild")
	f.find("sibling")
	require.NoError(t, f.grant(f.find("root"), "z-child"), "its name is free")
}

func TestATokenThatIsMadeDuringItsMakersRevocationOpensNothing(t *testing.T) {
	f := newFamily(t)
	inFlight := f.find("root")
	_, err := f.tokens.Revoke("root")
	require.NoError(t, err)
	require.NoError(t, f.grant(inFlight, "late"))
	f.requireRefused("late")

	f.create("root")
	f.requireRefused("late")
	list, err := f.tokens.List()
	require.NoError(t, err)
	require.Equal(t, []Token{f.find("root")}, list.Tokens)
}

func TestARotatedTokenKeepsItsDescendantsUntilItIsRevoked(t *testing.T) {
	f := newFamily(t)
	require.NoError(t, os.CopyFS(string(f.tokens), os.DirFS("testdata/released-tokens")))
	f.secrets["backend"] = "backend.2mo6sawoe5slv4dvlihagervvs"
	for _, maker := range []string{"root", "backend"} {
		before, child := f.find(maker), maker+"-child"
		require.NoError(t, f.grant(before, child))
		rotated, err := f.tokens.Rotate(maker)
		require.NoError(t, err)
		f.requireRefused(maker)
		f.secrets[maker] = rotated.Secret
		require.Equal(t, before, f.find(maker))
		f.find(child)

		_, err = f.tokens.Revoke(maker)
		require.NoError(t, err)
		f.requireRefused(child)
	}
}

func TestAChainOfMakersHasALimit(t *testing.T) {
	f := newFamily(t)
	last := "root"
	for i := range maxMakers {
		require.NoError(t, f.grant(f.find(last), fmt.Sprint(i)))
		last = fmt.Sprint(i)
	}
	require.ErrorContains(t, f.grant(f.find(last), "more"), "limit")
	_, err := f.tokens.Revoke("root")
	require.NoError(t, err)
	f.requireRefused(last)
}

func TestARotationNeverUndoesARevocation(t *testing.T) {
	f := newFamily(t)
	for range 100 {
		f.create("leaked")
		var rotating sync.WaitGroup
		rotating.Go(func() { _, _ = f.tokens.Rotate("leaked") }) // It fails if it comes second.
		_, err := f.tokens.Revoke("leaked")
		require.NoError(t, err)
		rotating.Wait()
		require.NoFileExists(t, f.tokens.path("leaked"))
	}
}

func TestATokenThatWasMadeDuringItsMakersRevocationHoldsNoName(t *testing.T) {
	f := newFamily(t)
	maker := f.find("root")
	_, err := f.tokens.Revoke("root")
	require.NoError(t, err)
	require.NoError(t, f.grant(maker, "site"))
	f.requireRefused("site")
	f.create("site")
}
