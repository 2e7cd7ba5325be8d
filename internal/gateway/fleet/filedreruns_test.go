package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestARerunThatFailsOnTheDocketIsReportedOnce(t *testing.T) {
	var filed filedReruns
	var wrong []proof.Hash
	seg := new(Segment)
	seg.Header = &proof.Header{Channel: "news"}
	filed.add(seg, proof.Hash{1}) // It has no parts.
	seg.OnWrong = func(hashes ...proof.Hash) { wrong = append(wrong, hashes...) }
	filed.add(seg, proof.Hash{2})
	filed.add(seg, proof.Hash{3})
	for range 2 {
		filed.reportWrong(func(_ string, output proof.Hash) bool { return output != proof.Hash{3} })
	}
	require.Equal(t, []proof.Hash{{2}}, wrong)
	require.Len(t, filed, 1)
}
