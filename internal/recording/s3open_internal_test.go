package recording

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

func TestTheBucketGoesInTheHostNameOnRequest(t *testing.T) {
	for parameter, want := range map[string]string{
		"": "store.test/video/v1/store.json", "&use_path_style=false": "video.store.test/v1/store.json",
	} {
		store, err := Open("s3://video?endpoint=http://store.test"+parameter, Credentials{"a", "b"})
		require.NoError(t, err)
		b, asked := store.Objects.(*bucket), ""
		b.client = s3.New(b.client.Options(), func(o *s3.Options) {
			o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
				asked = r.URL.Host + r.URL.Path
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
			})
		})
		_, err = store.ReadID(t.Context(), [32]byte{})
		require.ErrorIs(t, err, ErrNoLabel)
		require.Equal(t, want, asked)
	}
}
