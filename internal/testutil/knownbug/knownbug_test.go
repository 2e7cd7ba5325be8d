package knownbug

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	const setting = "MARKED_TEST_SAYS"
	if says, marked := os.LookupEnv(setting); marked {
		if Fails(t, "the known symptom") {
			return
		}
		require.Empty(t, says)
		return
	}
	for says, want := range map[string]string{"the known symptom": "PASS", "another": "failed in another way", "": "take off its mark"} {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
		cmd.Env = append(os.Environ(), setting+"="+says)
		output, err := cmd.CombinedOutput()
		require.Contains(t, string(output), want)
		require.Equal(t, want == "PASS", err == nil)
	}
}
