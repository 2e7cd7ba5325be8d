package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheIndexIsUpToDate(t *testing.T) {
	want, err := render(os.DirFS("../../journal"))
	require.NoError(t, err)
	got, err := os.ReadFile("../../journal/README.md")
	require.NoError(t, err)
	require.Equal(t, want, string(got), "run `make journal`")
}
