// Package mutant builds and tests the module with a deliberate fault in its source, to show
// that a check would catch that fault. The source on disk is never changed. It is for tests only.
package mutant

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An Edit replaces Old, which must occur exactly once, in a File named from the module's root, or by its absolute path.
type Edit struct{ File, Old, New string }

// Build compiles a main package, such as "./cmd/tombola", with the edits, and returns the program's path.
func Build(t testing.TB, pkg string, edits ...Edit) string {
	t.Helper()
	return compile(t, pkg, edits, "build")
}

// BuildTests compiles a package's tests with the edits, and returns the program's path. Flags go to the compiler.
func BuildTests(t testing.TB, pkg string, edits []Edit, flags ...string) string {
	t.Helper()
	return compile(t, pkg, edits, append([]string{"test", "-c", "-vet=off"}, flags...)...)
}

// Test runs those of a package's tests that match run, with the edits. It fails t unless they
// compile and then fail, and returns what they printed. Flags go to the test program.
func Test(t testing.TB, pkg, run string, edits []Edit, flags ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), BuildTests(t, pkg, edits), append([]string{"-test.run", run}, flags...)...)
	cmd.Dir = filepath.Join(root(t), pkg)
	output, err := cmd.CombinedOutput()
	_, failed := errors.AsType[*exec.ExitError](err)
	require.True(t, failed, "%s in %s did not catch the fault (%v):\n%s", run, pkg, err, output)
	return string(output)
}

func compile(t testing.TB, pkg string, edits []Edit, verb ...string) string {
	t.Helper()
	module, dir := root(t), t.TempDir()
	replace := map[string]string{}
	for i, e := range edits {
		original := e.File
		if !filepath.IsAbs(original) {
			original = filepath.Join(module, e.File)
		}
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), e.Old), "%s must hold %q exactly once; update the fault to match the source", e.File, e.Old)
		replace[original] = filepath.Join(dir, strconv.Itoa(i)+".go")
		require.NoError(t, os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.Old, e.New, 1)), 0o600))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, filepath.Base(pkg))
	description, err := json.Marshal(map[string]any{"Replace": replace})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, description, 0o600))

	// Other tests are running against real deadlines meanwhile.
	cmd := exec.CommandContext(t.Context(), "nice", slices.Concat([]string{"-n", "19", "go"}, verb, []string{"-overlay", overlay, "-o", program, pkg})...)
	cmd.Dir = module
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "the faulty build does not compile:\n%s", output)
	return program
}

func root(t testing.TB) string {
	t.Helper()
	path, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	require.NoError(t, err)
	return filepath.Dir(strings.TrimSpace(string(path)))
}
