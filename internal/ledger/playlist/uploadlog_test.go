package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUploadsAgeCountsAnOutageThatIsLongerThanTheGroupHadRun(t *testing.T) {
	ch := &channel{uploadLog: uploadLog{records: []storedUpload{{UploadRecord{Serial: 1}, 8_000}}}}
	ch.uploadLog.age(70_000)
	require.Equal(t, 72*time.Second, ch.describeUpload(10_000, &ch.uploadLog.records[0]).Age)
}
