package gatelink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func TestAnIngestProcessLearnsHowFarAPlaylistHasCome(t *testing.T) {
	view := &playlist.View{First: 27, Entries: make([]playlist.Entry, 6)}
	require.Equal(t, view.Next(), outlineOf(view).view().Next())
}
