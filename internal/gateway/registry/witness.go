package registry

import (
	"context"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file lets a copy that has lapsed stay in use while other gateways vouch for it. Package witness has the rules.

// tellWitness follows a read, once its view is in use.
func (d *Registry) tellWitness(asked time.Time, read *v1.SyncResponse, leftOut bool) {
	changes := witness.Changes{Version: read.GetVersion(), List: read.GetWitnesses(), Incomplete: leftOut}
	for _, c := range read.GetChannels() {
		if c.GetDeleted() || c.GetRecreated() || c.GetSettings().GetPrivate() || c.GetSettings().GetAllowedOrigins() != "" {
			changes.Closed = append(changes.Closed, c.GetName())
		}
	}
	for _, conviction := range read.GetConvictions() { // Its output is withdrawn.
		var receipt proof.Receipt
		if canon.Unmarshal(conviction.GetReceipt(), &receipt) == nil {
			changes.Closed = append(changes.Closed, receipt.Job.Channel)
		}
	}
	d.witness.Read(asked, changes)
}

// Leave tells the ledger that this run has stopped serving, so that no takedown waits for it. It must not run beside Follow.
func (d *Registry) Leave(ctx context.Context, run proof.Key) error {
	d.request.LeavingRun, d.request.VouchedVersion, d.request.Channels = run[:], d.witness.Vouched(time.Now()), nil
	d.request.Page = nil
	_, err := d.ledger.Sync(ctx, &d.request)
	return err
}

// Testify answers a gateway that cannot read the ledger. It returns nil if that one's copy is of another life.
func (d *Registry) Testify(q vitals.Question) *vitals.Testimony {
	if q.Life != d.life {
		return nil
	}
	t := &vitals.Testimony{Testimony: d.witness.Testify(time.Now(), q.Version)}
	if d.RevokedCount() > q.Revoked {
		t.Revoked = d.Revocations()
	}
	return t
}

// Question returns what to ask, the link addresses of the witnesses that are due to be asked, and what to do with each answer.
func (d *Registry) Question() (_ vitals.Question, addresses []string, hear func(address string, t *vitals.Testimony)) {
	q, addresses := d.witness.Ask(time.Now())
	if len(addresses) > 0 && d.AwaitsLeader() {
		addresses = nil
	}
	return vitals.Question{Life: d.life, Version: q.Version, Revoked: d.RevokedCount()}, addresses, func(address string, t *vitals.Testimony) {
		d.HearOf(t.Revoked)
		d.witness.Hear(q, address, t.Testimony)
	}
}

// KnowsRevocations reports whether Revoked is true of every key whose revocation has returned.
func (d *Registry) KnowsRevocations() bool {
	return d.Fresh() || d.witness.KnowsRevocations(time.Now())
}
