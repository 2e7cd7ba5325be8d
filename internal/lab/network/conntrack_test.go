package network

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverflowsOfAllCoresAddUp(t *testing.T) {
	overflows, err := parseOverflows(`entries  insert_failed drop early_drop
00040000  00000001 00000011 00000000
00040000  00000000 00000100 00000002
`)
	require.NoError(t, err)
	require.Equal(t, 0x10+0x100+2, overflows)
}
