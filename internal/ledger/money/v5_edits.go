package money

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// The settings of accounts, channels and engines are logged by comparing each record before and after a command.
// So a new setting, or a new effect of a command, is logged and redone with no code of its own.

// watch returns a function that logs the settings that a permitted command has since changed. While the ledger is paused,
// those that it names count even if they had that value, since they may have another in a life that is yet to be redone.
func (s *state) watch(cmd *moneyv1.Command) (logEdits func()) {
	var (
		account, channel, engine string
		named                    []string
	)
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_SetRateCap:
		account, named = c.SetRateCap.Account, []string{"rate_cap"}
	case *moneyv1.Command_UpdateAccount:
		account, named = c.UpdateAccount.Account, editOfAccountUpdate(c.UpdateAccount).Fields
	case *moneyv1.Command_CreateChannel:
		account, channel = c.CreateChannel.Account, c.CreateChannel.Name
		named = append(differences(&pb.Channel{}, c.CreateChannel), "delegation", "ladder", "deleted")
	case *moneyv1.Command_UpdateChannel:
		channel, named = c.UpdateChannel.Name, editOfChannelUpdate(c.UpdateChannel).Fields
		if account = s.catalog.channels[channel].Account; isStaff(cmd.Caller) {
			named = append(named, limitFields(c.UpdateChannel.Settings)...)
		}
	case *moneyv1.Command_ApproveEngine:
		engine, named = c.ApproveEngine.Id, []string{"retired"}
	case *moneyv1.Command_RetireEngine:
		engine, named = c.RetireEngine.Id, []string{"retired"}
	}
	if named == nil && account == "" || !s.since(version5) || !s.usesChangeLog() {
		return func() {}
	}
	a, version := s.catalog.accounts[account], s.feed.version
	oldChannel, oldEngine := s.catalog.channels[channel], proto.CloneOf(s.membership.engines[engine])
	var oldAccount *pb.Account
	if a != nil {
		oldAccount = proto.CloneOf(a.Account)
	}
	return func() {
		switch c, e := s.catalog.channels[channel], s.membership.engines[engine]; {
		case s.feed.version == version: // It was a repeat.
		case e != nil:
			s.logEdit(&pb.Change_Edit{Record: &pb.Change_Edit_Engine{Engine: &pb.Engine{Id: e.Id}}}, oldEngine, e, named)
		case c != nil:
			edit := &pb.Change_Edit{Record: &pb.Change_Edit_Channel{Channel: &pb.Channel{Name: c.Name, Account: c.Account}}}
			if edit.Created = cmd.GetCreateChannel() != nil; edit.Created {
				proto.Merge(edit.GetChannel(), c)
			}
			s.logEdit(edit, oldChannel, c, named)
			named = nil
			fallthrough
		default:
			s.logEdit(&pb.Change_Edit{Record: &pb.Change_Edit_Account{Account: &pb.Account{Name: a.Name}}}, oldAccount, a.Account, named)
		}
	}
}

func (s *state) logEdit(edit *pb.Change_Edit, before, after proto.Message, named []string) {
	fields := differences(before, after)
	if s.awaitsRedo() || edit.Created || !before.ProtoReflect().IsValid() {
		fields = append(fields, named...)
	}
	fields = slices.DeleteFunc(fields, func(field string) bool { return !isSetting(after, field) })
	slices.Sort(fields)
	if edit.Fields = slices.Compact(fields); len(fields) == 0 {
		return
	}
	for _, field := range edit.Fields {
		copyField(recordOf(edit), after, field)
	}
	s.log(&pb.Change{Change: &pb.Change_Edit_{Edit: edit}})
}

func recordOf(e *pb.Change_Edit) proto.Message {
	switch record := e.Record.(type) {
	case *pb.Change_Edit_Account:
		return record.Account
	case *pb.Change_Edit_Engine:
		return record.Engine
	}
	return e.GetChannel()
}

func settingOf(e *pb.Change_Edit, field string) string {
	name := cmp.Or(e.GetAccount().GetName(), e.GetChannel().GetName(), e.GetEngine().GetId())
	return string(proto.MessageName(recordOf(e)).Name()) + " " + name + " " + field
}

// isSetting passes the path of a record's field, unless that is money or says which record it is.
func isSetting(record proto.Message, path string) bool {
	outer, inner, nested := strings.Cut(path, ".")
	field := record.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(outer))
	if field == nil || nested != isPart(field) {
		return false
	}
	if nested {
		return field.Message().Fields().ByName(protoreflect.Name(inner)) != nil
	}
	return field.Kind() != protoreflect.Uint64Kind && !slices.Contains([]string{"name", "id", "account", "owner"}, outer)
}

// isPart reports whether a field is a message whose own fields are set one by one.
func isPart(field protoreflect.FieldDescriptor) bool {
	return field.Message() != nil && field.Cardinality() != protoreflect.Repeated
}

// differences returns the paths of the fields in which two records differ. Either may be a nil pointer.
func differences(a, b proto.Message) (paths []string) {
	x, y := a.ProtoReflect(), b.ProtoReflect()
	for fields, i := x.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		switch field := fields.Get(i); {
		case isPart(field):
			for _, inner := range differences(x.Get(field).Message().Interface(), y.Get(field).Message().Interface()) {
				paths = append(paths, field.TextName()+"."+inner)
			}
		case x.Has(field) != y.Has(field) || !x.Get(field).Equal(y.Get(field)):
			paths = append(paths, field.TextName())
		}
	}
	return paths
}

func copyField(to, from proto.Message, path string) {
	outer, inner, nested := strings.Cut(path, ".")
	x, y := to.ProtoReflect(), from.ProtoReflect()
	switch field := x.Descriptor().Fields().ByName(protoreflect.Name(outer)); {
	case nested:
		part := x.Mutable(field).Message().Interface()
		if copyField(part, y.Get(field).Message().Interface(), inner); !y.Has(field) && proto.Size(part) == 0 {
			x.Clear(field)
		}
	case y.Has(field):
		x.Set(field, y.Get(field))
	default:
		x.Clear(field)
	}
}

// editOfAccountUpdate returns what the request asks for. Before version 5, logs had the request itself.
func editOfAccountUpdate(r *pb.UpdateAccountRequest) *pb.Change_Edit {
	a := &pb.Account{Name: r.Account, Deleted: r.Delete, Suspended: r.GetSuspended(), Limits: &pb.Limits{}}
	setLimits(a.Limits, r.Limits, nil)
	fields := append(accessFields(r.Delete, r.Suspended), limitFields(r.Limits)...)
	return &pb.Change_Edit{Record: &pb.Change_Edit_Account{Account: a}, Fields: fields}
}

// editOfChannelUpdate is like editOfAccountUpdate.
func editOfChannelUpdate(r *pb.UpdateChannelRequest) *pb.Change_Edit {
	c := &pb.Channel{StreamKeyHash: r.StreamKeyHash, Ladder: r.Ladder, Settings: r.Settings}
	fields := append(differences(&pb.Channel{}, c), accessFields(r.Delete, r.Suspended)...)
	if r.Delete && !r.GetSuspended() {
		fields = append(fields, "ends")
	}
	c.Name, c.Deleted, c.Suspended = r.Name, r.Delete, r.GetSuspended()
	return &pb.Change_Edit{Record: &pb.Change_Edit_Channel{Channel: c}, Fields: fields}
}

func accessFields(deleted bool, suspended *bool) (fields []string) {
	if deleted {
		fields = append(fields, "deleted")
	}
	if suspended != nil {
		if fields = append(fields, "suspended"); *suspended {
			fields = append(fields, "ends")
		}
	}
	return fields
}

// limitFields returns the limits that staff set by asking for these settings.
func limitFields(asked *pb.ChannelSettings) (fields []string) {
	for _, setting := range differences(&pb.ChannelSettings{}, asked) {
		if isSetting(&pb.Channel{}, "limits."+setting) {
			fields = append(fields, "limits."+setting)
		}
	}
	return fields
}
