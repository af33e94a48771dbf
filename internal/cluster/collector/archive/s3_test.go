package archive_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector/archive"
)

// A bucket with Object Lock refuses a write without a checksum.
func TestS3WriteHasContentMD5(t *testing.T) {
	const expected = "mgNkuembtIDdJeHwKEyFVQ==" // of "content"
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if actual := r.Header.Get("Content-MD5"); actual != expected {
			t.Errorf("Content-MD5 is %q, expected %q", actual, expected)
		}
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL_S3": server.URL,
	} {
		t.Setenv(name, value)
	}
	bucket, err := archive.OpenBucket("s3://bucket/prefix")
	testutil.NoError(t, err)
	testutil.NoError(t, bucket.PutObject(t.Context(), "key", []byte("content")))
}
