//go:build linux

package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFailureIsToldWithoutTheLogsAroundIt(t *testing.T) {
	logs, assertion := strings.Repeat("a node's log\n", 100), "\tError Trace:\ta_test.go:7\n\tError:\tNot equal\n"
	told := result{output: logs + assertion + logs}.firstFailure()
	require.True(t, strings.HasPrefix(told, assertion), told)
	require.Less(t, len(told), 300)
}
