// Package changelog is frozen. It reads the change logs that released builds kept, before there were archives.
// Such a file has one change on each line, in JSON.
package changelog

import (
	"bytes"
	"encoding/hex"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// An id names a change.
type id struct {
	life   int64
	serial uint64
}

func idOf(c *pb.Change) id { return id{money.LifeOf(c), c.Serial} }

func networkOf(key proof.Key) string { return hex.EncodeToString(key[:8]) }

// Line returns a change as the file has it.
func Line(c *pb.Change) string { return protojson.MarshalOptions{UseProtoNames: true}.Format(c) }

// parse returns nil for a line that a crash or a full disk has torn. Its serial shows that it is missing.
func parse(line []byte) *pb.Change {
	if c := new(pb.Change); protojson.Unmarshal(bytes.TrimPrefix(line, []byte("\ufeff")), c) == nil && c.Serial > 0 && c.Change != nil {
		return c
	}
	return nil
}
