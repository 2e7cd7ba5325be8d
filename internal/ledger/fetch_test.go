package ledger

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
)

func TestOnlyEvidenceThatHasBegunToComeIsWaitedFor(t *testing.T) {
	// fetch asks a peer whose answer takes a minute.
	fetch := func(t *testing.T, beginsAtOnce bool) (*pb.Evidence, error) {
		address := simnet.Serve(t, func(w http.ResponseWriter, r *http.Request) {
			if request, _ := io.ReadAll(r.Body); len(request) == 0 {
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(http.StatusNotFound)
				_, _ = io.WriteString(w, `{"code":"not_found"}`)
				return
			}
			w.Header().Set("Content-Type", "application/proto")
			if beginsAtOnce {
				_ = http.NewResponseController(w).Flush()
			}
			time.Sleep(time.Minute)
			answer, _ := proto.Marshal(&pb.Evidence{Source: []byte("source")})
			_, _ = w.Write(answer)
		})
		peer := api.NewLedgerServiceClient(&http.Client{Transport: &http.Transport{DialContext: transport.DialContext}}, "http://"+address)
		return fetchEvidence(t.Context(), peer, &pb.GetEvidenceRequest{Conviction: []byte("id")}, time.Hour)
	}
	simnet.Run(t, "slow link", func(t *testing.T) {
		evidence, err := fetch(t, true)
		require.NoError(t, err)
		require.Equal(t, "source", string(evidence.Source))
	})
	simnet.Run(t, "hung disk", func(t *testing.T) {
		_, err := fetch(t, false)
		require.ErrorIs(t, err, errSilent)
	})
}
