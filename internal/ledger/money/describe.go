package money

import (
	"bytes"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/proof"
)

// Describe returns what a command asks for as a line of JSON, for people. It leaves out signed statements.
func Describe(cmd *moneyv1.Command) string {
	shown := proto.CloneOf(&moneyv1.Command{Change: cmd.Change})
	if created := shown.GetCreateChannel(); created != nil {
		created.ImportedKeyHash = nil // A weak key could be guessed from it.
	}
	_ = protorange.Range(shown.ProtoReflect(), func(path protopath.Values) error { // It fails only if this does.
		last := path.Index(-1)
		if data, ok := last.Value.Interface().([]byte); ok && len(data) > len(proof.Key{}) && last.Step.Kind() == protopath.FieldAccessStep {
			path.Index(-2).Value.Message().Clear(last.Step.FieldDescriptor())
		}
		return nil
	})
	var line bytes.Buffer
	_ = json.Compact(&line, []byte(protojson.MarshalOptions{UseProtoNames: true}.Format(shown))) // It is JSON.
	return line.String()
}
