package httppush

import (
	"encoding/base64"
	"fmt"
	"net/http"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/reportlink"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// maxReportBytes is room for more encoders than a channel may have.
const maxReportBytes = 2 << 10

func (s *server) pushReports(w http.ResponseWriter, r *http.Request) {
	if reports, err := s.readReports(w, r); err != nil {
		ingest.Refuse(w, err)
	} else {
		reportlink.Answer(r.Context(), w, s.Server, reports)
	}
}

// readReports takes only those of the publisher's own channel, and gives them its address.
func (s *server) readReports(w http.ResponseWriter, r *http.Request) (*pb.EncoderReports, error) {
	from, err := s.authorizePush(w, r)
	if err != nil {
		return nil, err
	}
	reports, body, err := reportlink.Read(r, maxReportBytes)
	if err != nil {
		return nil, err
	}
	signature, err := base64.StdEncoding.DecodeString(r.Header.Get(push.HeaderSignature))
	if err != nil {
		return nil, fmt.Errorf("%w %s: %w", ingest.ErrMalformed, push.HeaderSignature, err)
	}
	for _, report := range reports.Reports {
		if report.Channel != from.Channel {
			return nil, fmt.Errorf("%w: the stream key is not for the channel of a report", ingest.ErrUnauthorized)
		}
		report.Protocol, report.Remote = ingest.ProtocolPush, r.RemoteAddr
	}
	order := push.ReportOrder{Channel: from.Channel, Body: proof.Sum(body)}
	return reports, s.checkOrder(r.Context(), from.Channel, &order, &order.Signed, signature)
}
