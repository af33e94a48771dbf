package archive

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/testbed"
)

const accessKey, secretKey = "test-access-key", "test-secret-key"

// objectStore is the location of an archive, and the means to make it unreadable.
type objectStore struct {
	url                    string
	environment            []string
	startOutage, endOutage func()
}

func createDirectory(t testing.TB) objectStore {
	path := filepath.Join(t.TempDir(), "archive")
	return objectStore{
		url:         "file://" + path,
		startOutage: func() { testutil.NoError(t, os.Rename(path, path+".moved")) },
		endOutage:   func() { testutil.NoError(t, os.Rename(path+".moved", path)) },
	}
}

// startSeaweed starts SeaweedFS on a loopback address of its own, with one empty bucket.
func startSeaweed(t testing.TB) objectStore {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("weed, the server of SeaweedFS, is not installed")
	}
	directory := t.TempDir()
	address, err := testbed.PickAddress()
	testutil.NoError(t, err)
	host, port, _ := net.SplitHostPort(address)
	args := []string{"server", "-dir", directory, "-ip", host, "-ip.bind", host, "-s3", "-s3.ip.bind", host, "-s3.port", port,
		"-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=64", "-volume.max=64", "-volume.minFreeSpace=10MiB",
		"-filer.localSocket", "filer.sock", "-s3.localSocket", "s3.sock"}
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		other, err := testbed.PickAddress()
		testutil.NoError(t, err)
		_, port, _ := net.SplitHostPort(other)
		args = append(args, "-"+name, port)
	}
	environment := []string{"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=",
		"AWS_REGION=us-east-1", "AWS_ENDPOINT_URL_S3=http://" + address}
	command := exec.Command("weed", args...)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	server, err := testbed.StartProcess(command, filepath.Join(directory, "weed.log"), nil)
	testutil.NoError(t, err)
	t.Cleanup(server.Kill)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	testutil.NoError(t, err)
	testutil.NoError(t, server.WaitFor(t.Context(), func(ctx context.Context) error {
		return client.MakeBucket(ctx, "evidence", minio.MakeBucketOptions{})
	}))
	return objectStore{"s3://evidence/site/one", environment, server.Pause, server.Resume}
}
