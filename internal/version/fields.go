package version

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	optionsv1 "github.com/tombola-live/tombola/api/tombola/options/v1"
)

// Since returns the version that a field came with, or 0 if its .proto file names none.
func Since(field protoreflect.FieldDescriptor) uint32 {
	return proto.GetExtension(field.Options(), optionsv1.E_Since).(uint32)
}

// InactiveField returns a field that is set in a message, at any depth, and that came with a later version than the active one. It returns nil if there is none.
func InactiveField(m proto.Message, active uint32) (found protoreflect.FieldDescriptor) {
	eachInactive(m.ProtoReflect(), active, func(_ protoreflect.Message, field protoreflect.FieldDescriptor) {
		if found == nil || field.FullName() < found.FullName() { // Fields come in no fixed order.
			found = field
		}
	})
	return found
}

// ClearInactiveFields leaves of a message what the release of the active version reads in it.
func ClearInactiveFields(m proto.Message, active uint32) {
	eachInactive(m.ProtoReflect(), active, protoreflect.Message.Clear)
}

func eachInactive(m protoreflect.Message, active uint32, visit func(protoreflect.Message, protoreflect.FieldDescriptor)) {
	if active >= Newest {
		return
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case Since(field) > active:
			visit(m, field)
		case field.IsMap():
			if field.MapValue().Message() != nil {
				value.Map().Range(func(_ protoreflect.MapKey, v protoreflect.Value) bool {
					eachInactive(v.Message(), active, visit)
					return true
				})
			}
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				eachInactive(value.List().Get(i).Message(), active, visit)
			}
		default:
			eachInactive(value.Message(), active, visit)
		}
		return true
	})
}
