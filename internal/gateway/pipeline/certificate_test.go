package pipeline

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A fakeCertifier is a ledger that may be down, not yet finalized, or have its date behind.
type fakeCertifier struct {
	down, finalized, behind atomic.Bool
	calls                   atomic.Int64
}

func (f *fakeCertifier) RenewRun(context.Context, *v1.RenewRunRequest) (*v1.RenewRunResponse, error) {
	f.calls.Add(1)
	var c proof.Certificate
	switch {
	case f.down.Load():
		return nil, errors.New("down")
	case f.behind.Load():
		c.Expires = time.Now().AddDate(-1, 0, 0).Unix()
	case f.finalized.Load():
		c.Expires = time.Now().Add(proof.CertificateLife).Unix()
	}
	return &v1.RenewRunResponse{Certificate: canon.Marshal(&c)}, nil
}

func TestTheCertificateInProofsStaysFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ledger := &Pipeline{Incarnation: identity.Issue(proof.NewSigner(), proof.RoleRun, "gateway")}, new(fakeCertifier)
		go p.RenewCertificate(t.Context(), ledger, time.Now)
		age := func() time.Duration { return proof.CertificateLife - time.Until(time.Unix(p.certificate().Expires, 0)) }

		time.Sleep(time.Minute + time.Second)
		require.Zero(t, p.certificate().Expires)
		ledger.finalized.Store(true)
		time.Sleep(renewRetry)
		require.Less(t, age(), renewRetry, "finalize needs no restart")

		ledger.calls.Store(0)
		time.Sleep(10 * 24 * time.Hour)
		require.LessOrEqual(t, age(), renewAfter)
		require.InDelta(t, 240, ledger.calls.Load(), 1)

		for _, trouble := range []*atomic.Bool{&ledger.down, &ledger.behind} {
			before := p.certificate()
			trouble.Store(true)
			time.Sleep(renewAfter + time.Minute)
			require.Same(t, before, p.certificate())
			trouble.Store(false)
			time.Sleep(renewRetry)
			require.Less(t, age(), renewRetry)
		}
	})
}
