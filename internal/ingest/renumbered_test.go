package ingest_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnUploaderWhoseNumbersWrapKeepsItsBroadcast(t *testing.T) {
	const symptom = "it was replaced by itself"
	withUploads(t, func(u *uploads) {
		const files, wrap = 8, 5
		for i := range files {
			next := time.Now().Add(2 * time.Second)
			u.ok(i%wrap, piece(i, 2000))
			time.Sleep(time.Until(next))
		}
		assert.Equal(u.t, slices.Repeat([]int{2000}, files), u.shape(), symptom)
	})
}

func TestAFilmThatWasReplacedEarlyIsListedWhenItIsSentAgain(t *testing.T) {
	const symptom = "it was taken for retries"
	listedAgain := func(replacedAfter int) (segments int) {
		withUploads(t, func(u *uploads) {
			other := &uploads{t: u.t, server: serve(member{u.group, 2})}
			defer func() { assert.NoError(u.t, other.server.Drain(context.Background())) }()
			play := func(files int, send func(seq int)) {
				for seq := range files {
					next := time.Now().Add(2 * time.Second)
					send(seq)
					time.Sleep(time.Until(next))
				}
			}
			film := func(seq int) { u.put(seq, piece(seq, 2000)) }
			play(replacedAfter, film)
			play(7, func(seq int) { other.ok(seq, piece(500+seq, 2000)) })
			before := len(u.listed())
			play(4, film)
			segments = len(u.listed()) - before
		})
		return segments
	}
	require.Equal(t, 4, listedAgain(11))
	require.Equal(t, 4, listedAgain(4), symptom)
}
