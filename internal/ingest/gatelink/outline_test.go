package gatelink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAnIngestProcessLearnsHowFarAPlaylistHasCome(t *testing.T) {
	view := &playview.View{First: 27, Entries: make([]playview.Entry, 6)}
	require.Equal(t, view.Next(), outlineOf(view).view().Next())
}
