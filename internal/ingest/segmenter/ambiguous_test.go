package segmenter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// When these streams must be cut, they still look like others. See journal/bugs/timestamps/streams-that-look-like-others.md.

func TestAPauseBeforeTheLastPictureOfAnUploadMovesNoPicture(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "a picture was moved") {
		return
	}
	require.Empty(t, misplacedByAPause(t, shoot(t, 30, pyramid), 1, 1500, mixture{bundle: 1}), "a picture was moved")
}
