//go:build linux

package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFailureIsToldWithoutTheLogsAroundIt(t *testing.T) {
	logs, assertion := strings.Repeat("a node's log\n", 100), "\tError Trace:\ta_test.go:7\n\tError:\tNot equal\n"
	told := result{output: logs + assertion + logs}.firstFailure()
	require.True(t, strings.HasPrefix(told, assertion), told)
	require.Less(t, len(told), 300)
}

func TestAFailureNamesOnlyTheStallsOfItsOwnTime(t *testing.T) {
	job := result{began: time.Now(), wall: time.Minute}
	var stalls []stall
	for _, into := range []time.Duration{-time.Second, 12 * time.Second, 2 * time.Minute} {
		stalls = append(stalls, stall{job.began.Add(into), 1500 * time.Millisecond})
	}
	require.Equal(t, "the machine stood still for 1.5 s, until 12.0 s into the job\n", job.describeStalls(stalls))
}
