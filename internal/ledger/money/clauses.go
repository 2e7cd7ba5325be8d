package money

import (
	"cmp"
	"fmt"
	"iter"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A Clause is a part of a decision that a restore judges by itself. One request can replace a key and lift a suspension.
type Clause struct {
	*moneyv1.Decision
	Kind ClauseKind
	// Setting names what it sets, such as "stream key of news", if a later clause can set that again.
	Setting string
}

// A ClauseKind says whether a restore carries a clause over.
type ClauseKind int

const (
	// Ordinary clauses are left for staff to enter again. Made blindly, they could let somebody in, or make money.
	Ordinary ClauseKind = iota
	// Lasting clauses create a record, take money out, keep video or shut somebody out.
	Lasting
	// Replaceable clauses are carried over unless the ledger has a later one for their setting.
	Replaceable
)

// ClausesOf splits a decision.
func ClausesOf(d *moneyv1.Decision) []Clause {
	cmd := CommandOf(d)
	s := splitter{of: d, caller: cmd.Caller, unixMs: cmd.UnixMs}
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_UpdateAccount:
		s.splitAccountUpdate(c.UpdateAccount)
	case *moneyv1.Command_UpdateChannel:
		s.splitChannelUpdate(c.UpdateChannel)
	case *moneyv1.Command_CreateChannel:
		s.add(Lasting, streamKeyOf+c.CreateChannel.Name, &moneyv1.Command{Caller: cmd.Caller, UnixMs: s.unixMs, Change: c})
	case *moneyv1.Command_RetireWorker:
		s.add(Lasting, serviceOf+string(c.RetireWorker.Worker), &moneyv1.Command{Change: c})
	case *moneyv1.Command_SetOperatorKey:
		s.add(Replaceable, "key of operator "+c.SetOperatorKey.Operator, &moneyv1.Command{Caller: cmd.Caller, Change: c})
	case *moneyv1.Command_JoinWorker:
		s.add(Ordinary, serviceOf+string(c.JoinWorker.Request.GetWorker()), &moneyv1.Command{Change: c})
	case *moneyv1.Command_CreateAccount, *moneyv1.Command_WithdrawFunds, *moneyv1.Command_WithdrawEarnings,
		*moneyv1.Command_Convict, *moneyv1.Command_Overturn, *moneyv1.Command_Revoke, *moneyv1.Command_RevokeSigningKey, *moneyv1.Command_CommitTakedowns:
		s.add(Lasting, "", &moneyv1.Command{Change: c})
	default:
		s.add(lastingIf(cmd.GetUpdateFund().GetWithdraw() > 0), "", &moneyv1.Command{Change: c})
	}
	return s.clauses
}

const streamKeyOf, serviceOf = "stream key of ", "service of worker "

func lastingIf(lasts bool) ClauseKind {
	if lasts {
		return Lasting
	}
	return Ordinary
}

type splitter struct {
	of      *moneyv1.Decision
	caller  *moneyv1.Caller
	unixMs  int64
	clauses []Clause
}

func (s *splitter) add(kind ClauseKind, setting string, cmd *moneyv1.Command) {
	part := &moneyv1.Decision{
		Command: encode(cmd), Owner: s.of.Owner, Nonce: s.of.Nonce, Creations: s.of.Creations, ReplacedKey: s.of.ReplacedKey, Convict: s.of.Convict,
	}
	s.clauses = append(s.clauses, Clause{part, kind, setting})
}

func (s *splitter) splitAccountUpdate(r *pb.UpdateAccountRequest) {
	add := func(kind ClauseKind, setting string, part *pb.UpdateAccountRequest) {
		part.RequestId, part.Account = r.RequestId, r.Account
		s.add(kind, setting, &moneyv1.Command{Caller: s.caller, UnixMs: s.unixMs, Change: &moneyv1.Command_UpdateAccount{UpdateAccount: part}})
	}
	if len(r.NewOwner) > 0 {
		add(Replaceable, "owner of "+r.Account, &pb.UpdateAccountRequest{NewOwner: r.NewOwner, Reason: r.Reason})
	}
	if r.Suspended != nil {
		add(lastingIf(*r.Suspended), "suspension of account "+r.Account, &pb.UpdateAccountRequest{Suspended: r.Suspended})
	}
	for i, limit := range eachLimit(r.Limits) { // They bind the channels whose creations are carried over.
		add(Replaceable, fmt.Sprintf("limit %d of account %s", i, r.Account), &pb.UpdateAccountRequest{Limits: limit})
	}
	if r.OnDemandDefault != nil {
		add(Replaceable, "on_demand of account "+r.Account, &pb.UpdateAccountRequest{OnDemandDefault: r.OnDemandDefault})
	}
	if r.Delete {
		add(Ordinary, "", &pb.UpdateAccountRequest{Delete: true})
	}
}

// eachLimit yields, each by itself and with its number, the settings that are limits if staff set them.
func eachLimit(all *pb.ChannelSettings) iter.Seq2[int, *pb.ChannelSettings] {
	l := cmp.Or(all, &pb.ChannelSettings{})
	return func(yield func(int, *pb.ChannelSettings) bool) {
		for i, limit := range []*pb.ChannelSettings{{MaxPixels: l.MaxPixels}, {MaxFrameRate: l.MaxFrameRate}, {MaxKbps: l.MaxKbps}, {Priority: l.Priority}} {
			if proto.Size(limit) > 0 && !yield(i, limit) {
				return
			}
		}
	}
}

func hasLimit(settings *pb.ChannelSettings) bool {
	for range eachLimit(settings) {
		return true
	}
	return false
}

// splitChannelUpdate uses the request up.
func (s *splitter) splitChannelUpdate(r *pb.UpdateChannelRequest) {
	add := func(kind ClauseKind, setting string, part *pb.UpdateChannelRequest) {
		part.RequestId, part.Name = r.RequestId, r.Name
		s.add(kind, setting, &moneyv1.Command{Caller: s.caller, UnixMs: s.unixMs, Change: &moneyv1.Command_UpdateChannel{UpdateChannel: part}})
	}
	if len(r.StreamKeyHash) > 0 {
		add(Replaceable, streamKeyOf+r.Name, &pb.UpdateChannelRequest{StreamKeyHash: r.StreamKeyHash})
	}
	if r.Suspended != nil {
		add(lastingIf(*r.Suspended), "suspension of channel "+r.Name, &pb.UpdateChannelRequest{Suspended: r.Suspended, Moderation: r.Moderation})
		s.clauses[len(s.clauses)-1].Creations = nil // It is about the name, since every later channel of that inherits it.
	}
	rest := cmp.Or(r.Settings, &pb.ChannelSettings{})
	if rest.Private != nil {
		add(lastingIf(*rest.Private), "policy of "+r.Name, &pb.UpdateChannelRequest{Settings: &pb.ChannelSettings{Private: rest.Private}})
		rest.Private = nil
	}
	if allowed := rest.AllowedOrigins; allowed != nil {
		add(lastingIf(*allowed != ""), "allowed origins of "+r.Name, &pb.UpdateChannelRequest{Settings: &pb.ChannelSettings{AllowedOrigins: allowed}})
		rest.AllowedOrigins = nil
	}
	if r.RevokeToken != nil {
		add(Lasting, "", &pb.UpdateChannelRequest{RevokeToken: r.RevokeToken})
	}
	if recording := rest.Recording; recording != nil && recording.RetentionDays != nil {
		retention := &pb.RecordingSettings{RetentionDays: recording.RetentionDays}
		add(Lasting, "retention of "+r.Name, &pb.UpdateChannelRequest{Settings: &pb.ChannelSettings{Recording: retention}})
		if recording.RetentionDays = nil; proto.Size(recording) == 0 {
			rest.Recording = nil
		}
	}
	limitsKind := Ordinary
	if isStaff(s.caller) {
		limitsKind = Replaceable
	}
	for i, limit := range eachLimit(rest) {
		add(limitsKind, fmt.Sprintf("limit %d of channel %s", i, r.Name), &pb.UpdateChannelRequest{Settings: limit, AsTenant: r.AsTenant})
	}
	clearLimits(rest)
	if len(r.Ladder)+proto.Size(rest) > 0 {
		add(Ordinary, "", &pb.UpdateChannelRequest{Ladder: r.Ladder, Settings: r.Settings, AsTenant: r.AsTenant})
	}
	if r.Cell != nil {
		add(Ordinary, "", &pb.UpdateChannelRequest{Cell: r.Cell})
	}
	if r.AdoptCreation != nil {
		add(Ordinary, "", &pb.UpdateChannelRequest{AdoptCreation: r.AdoptCreation})
	}
	if r.AddRestream != nil {
		add(Ordinary, "restream "+r.AddRestream.Id, &pb.UpdateChannelRequest{AddRestream: r.AddRestream})
	}
	if r.RemoveRestream != "" {
		add(Lasting, "restream "+r.RemoveRestream, &pb.UpdateChannelRequest{RemoveRestream: r.RemoveRestream})
	}
	if r.Delete { // An order to end needs no clause, since a restore ends every broadcast.
		add(Lasting, "", &pb.UpdateChannelRequest{Delete: true})
	}
}
