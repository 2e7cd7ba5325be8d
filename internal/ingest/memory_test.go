package ingest_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

func TestWhatDoesNotFitIsRefusedAndAllMemoryComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, p := budget.New(16<<20), &pipeline{}
		gateway := member{newGroup(p), 1}
		u := &uploads{pipeline: p, t: t, server: serveAt(ingest.NewServerWithin(gateway, memory), gateway)}
		large, _ := filler.Source(1, 1, 10<<20, 2000)
		for seq := range 5 {
			require.Equal(t, http.StatusOK, u.put(seq, piece(seq, 2000), "Accept", "multipart/mixed").Code)
			for _, body := range []io.Reader{bytes.NewReader(large), io.MultiReader(bytes.NewReader(large))} {
				w := u.request(http.MethodPut, "/live/"+key+"/99.ts", body)
				assert.Equal(t, http.StatusServiceUnavailable, w.Code)
				assert.Contains(t, w.Body.String(), "memory is full")
			}
		}
		assert.Equal(t, []int{0, 1, 2, 3, 4}, u.order())

		unread, record := bytes.NewReader(large), push.AppendRecord(nil, &push.Trailer{Source: proof.Source{Channel: "show"}}, large)
		w := u.request(http.MethodPost, push.PathSegment, io.MultiReader(bytes.NewReader(record[:len(record)-len(large)]), unread), "Authorization", "Bearer "+key)
		assert.Equal(t, "unavailable", w.Header().Get(push.HeaderRefusal))
		assert.Equal(t, len(large), unread.Len())

		require.ErrorIs(t, publisher.ServePipe(t.Context(), u.server.Server, key, bytes.NewReader(large)), budget.ErrFull)
		time.Sleep(3 * time.Minute)
		assert.Zero(t, memory.Used())
	})
}
