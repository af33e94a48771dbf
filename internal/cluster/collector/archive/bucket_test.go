package archive_test

import (
	"strings"
	"testing"

	"kilntrace/internal/cluster/collector/archive"
)

func TestOpenBucketNamesTheCauseOfARefusal(t *testing.T) {
	for _, test := range []struct{ location, accessKey, endpoint, expected string }{
		{"/archive", "key", "", "is neither"},
		{"file://archive", "key", "", "is neither"},
		{"s3:///prefix", "key", "", "is neither"},
		{"s3://key:secret@bucket/prefix", "key", "", "without credentials"},
		{"s3://b/prefix", "key", "", `bucket "b"`},
		{"s3://bucket/prefix", "", "", "AWS_ACCESS_KEY_ID"},
		{"s3://bucket/prefix", "key", "localhost:8333", "AWS_ENDPOINT_URL"},
	} {
		t.Setenv("AWS_ACCESS_KEY_ID", test.accessKey)
		t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
		t.Setenv("AWS_ENDPOINT_URL_S3", test.endpoint)
		_, err := archive.OpenBucket(test.location)
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), ":secret") {
			t.Errorf("%s: error %v, expected one with %q", test.location, err, test.expected)
		}
	}
}
