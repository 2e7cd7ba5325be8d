package pipeline

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// renewAfter is the age at which a certificate is renewed.
	renewAfter = time.Hour
	// renewRetry is how often its age is looked at. One with no expiry, from before the network was finalized, is always due.
	renewRetry = 10 * time.Second
)

// certificate returns the one that goes in proofs.
func (p *Pipeline) certificate() *proof.Certificate {
	return cmp.Or(p.renewed.Load(), p.Incarnation.Certificate)
}

// A Certifier is the ledger.
type Certifier interface {
	RenewRun(context.Context, *v1.RenewRunRequest) (*v1.RenewRunResponse, error)
}

// RenewCertificate keeps the certificate in proofs fresh until ctx ends. date is the one that the network agrees on.
func (p *Pipeline) RenewCertificate(ctx context.Context, ledger Certifier, date func() time.Time) {
	for tick := time.Tick(renewRetry); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		expires := p.certificate().Expires
		if time.Unix(expires, 0).Sub(date()) > proof.CertificateLife-renewAfter {
			continue
		}
		if err := p.renew(ctx, ledger); err != nil && expires != 0 {
			slog.Warn("the gateway's certificate was not renewed; viewers refuse its video once it expires", "expires", time.Unix(expires, 0), "error", err)
		}
	}
}

func (p *Pipeline) renew(ctx context.Context, ledger Certifier) error {
	ctx, cancel := context.WithTimeout(ctx, renewRetry)
	defer cancel()
	key := p.Incarnation.Key()
	reply, err := ledger.RenewRun(ctx, &v1.RenewRunRequest{Run: key[:]})
	if err != nil {
		return err
	}
	renewed := new(proof.Certificate)
	if err := canon.Unmarshal(reply.GetCertificate(), renewed); err != nil {
		return err
	}
	// A ledger whose date is behind must not shorten it.
	if renewed.Expires > p.certificate().Expires {
		p.renewed.Store(renewed)
	}
	return nil
}
