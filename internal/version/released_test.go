package version_test

import (
	"compress/gzip"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	_ "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// releasedSchema returns the .proto files of the last release, as `buf build --exclude-source-info` wrote them.
func releasedSchema(t *testing.T) *protoregistry.Files {
	file, err := os.Open("testdata/released-1dcd928f.binpb.gz")
	require.NoError(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	data, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	var set descriptorpb.FileDescriptorSet
	require.NoError(t, proto.Unmarshal(data, &set))
	files, err := protodesc.NewFiles(&set)
	require.NoError(t, err)
	return files
}

// compare visits every field that a message of this build can hold, with the released field of that number, or nil.
func compare(now, released protoreflect.MessageDescriptor, seen map[protoreflect.FullName]bool, visit func(now, released protoreflect.FieldDescriptor)) {
	if seen[now.FullName()] {
		return
	}
	seen[now.FullName()] = true
	for i := range now.Fields().Len() {
		field := now.Fields().Get(i)
		old := released.Fields().ByNumber(field.Number())
		if visit(field, old); old != nil && old.Message() != nil && field.Message() != nil {
			compare(field.Message(), old.Message(), seen, visit)
		}
	}
}

func TestEveryNewFieldOfALogOrASnapshotNamesItsVersion(t *testing.T) {
	released, seen := releasedSchema(t), map[protoreflect.FullName]bool{}
	for _, root := range []proto.Message{&moneyv1.Command{}, &moneyv1.Snapshot{}, &playlistv1.Batch{}, &playlistv1.Snapshot{}} {
		now := root.ProtoReflect().Descriptor()
		old, err := released.FindDescriptorByName(now.FullName())
		require.NoError(t, err)
		compare(now, old.(protoreflect.MessageDescriptor), seen, func(field, old protoreflect.FieldDescriptor) {
			if old == nil {
				assert.EqualValues(t, version.Newest, version.Since(field), "%s needs the option `since`", field.FullName())
			}
		})
	}
	require.Greater(t, len(seen), 100)
}

func TestNoReleasedFieldNumberHasANewMeaning(t *testing.T) {
	seen := map[protoreflect.FullName]bool{}
	releasedSchema(t).RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Messages().Len() {
			old := file.Messages().Get(i)
			now, err := protoregistry.GlobalTypes.FindMessageByName(old.FullName())
			if err != nil {
				continue // It was renamed or deleted. If a field holds it, it is compared there.
			}
			compare(now.Descriptor(), old, seen, func(field, old protoreflect.FieldDescriptor) {
				if old != nil {
					assert.Equal(t, []any{old.Kind(), old.Cardinality()}, []any{field.Kind(), field.Cardinality()}, field.FullName())
				}
			})
		}
		return true
	})
	require.Greater(t, len(seen), 200)
}
