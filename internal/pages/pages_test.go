package pages_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/pages"
)

func TestNeighboursKeepTheirBytes(t *testing.T) {
	var made [][]byte
	for i, size := range []int{0, 1, 128 << 10, 700_001, 2 << 20, 9 << 20, 130 << 10} {
		data := pages.Make(size)
		require.Equal(t, size, bytes.Count(data, []byte{0}))
		copy(data, bytes.Repeat([]byte{byte(i)}, size))
		made = append(made, data)
	}
	for i, data := range made {
		require.Equal(t, len(data), bytes.Count(data, []byte{byte(i)}))
	}
}
