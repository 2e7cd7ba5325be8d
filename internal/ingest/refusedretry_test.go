package ingest_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestARefusedVariantsRetryTakesTheChannelOnlyOnceTheOtherHasStopped(t *testing.T) {
	for pause, want := range map[time.Duration]int{4 * time.Second: http.StatusConflict, playview.OffAir: http.StatusOK} {
		t.Run(pause.String(), func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				put := func(variant string, seq int, data []byte) int {
					return u.request(http.MethodPut, fmt.Sprintf("/live/%s/%s%d.ts", key, variant, seq), bytes.NewReader(data)).Code
				}
				began := time.Now()
				for seq := range 4 {
					time.Sleep(time.Until(began.Add(time.Duration(seq) * 2 * time.Second)))
					require.Equal(u.t, http.StatusOK, put("high", seq, piece(seq, 2000)))
					if seq < 3 {
						go put("low", seq, rival(seq))
					}
				}
				require.Equal(u.t, http.StatusConflict, put("low", 3, rival(3)))
				time.Sleep(pause)
				require.Equal(u.t, want, put("low", 3, rival(3)))
			})
		})
	}
}
