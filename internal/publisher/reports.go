package publisher

import (
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/reportlink"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// reportHedge allows for a gateway on another continent.
const reportHedge = 400 * time.Millisecond

// reportClient returns the way for the publisher's signed reports of its encoders.
func (s *Sender) reportClient() *reportlink.Client {
	var urls []string
	for _, base := range s.cfg.Gateways {
		urls = append(urls, strings.TrimSuffix(base, "/")+push.PathEncoders)
	}
	authorize := func(header http.Header, body []byte) {
		order := push.ReportOrder{Channel: s.channel, Body: proof.Sum(body)}
		s.cfg.Signer.Sign(s.cfg.Network, &order)
		header.Set("Authorization", "Bearer "+s.cfg.StreamKey)
		header.Set(push.HeaderSignature, base64.StdEncoding.EncodeToString(order.Signature[:]))
	}
	return &reportlink.Client{HTTP: s.cfg.Client, URLs: func() []string { return urls }, Hedge: reportHedge, Authorize: authorize}
}
