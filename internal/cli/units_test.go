package cli

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A referee settles only the disputes of its own build.
func TestBothUnitsFindTheSameFFmpeg(t *testing.T) {
	path := func(unit string) string {
		text, err := os.ReadFile("../../deploy/" + unit)
		require.NoError(t, err)
		return string(regexp.MustCompile(`(?m)^Environment=PATH=.*`).Find(text))
	}
	require.Contains(t, path("tombola-worker.service"), "/opt/tombola-ffmpeg/bin")
	require.Equal(t, path("tombola-worker.service"), path("tombola@.service"))
}
