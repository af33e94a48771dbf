package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// maxRequestAttempts is low, so that a query learns of an outage quickly. Background work has retries of its own.
const maxRequestAttempts = 2

// s3Bucket is a Bucket under a prefix of an S3 bucket.
type s3Bucket struct {
	core         *minio.Core
	name, prefix string
}

// openS3Bucket takes the endpoint, the region and the credentials only from the AWS_* variables.
func openS3Bucket(name, prefix string) (Bucket, error) {
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", name, err)
	}
	if os.Getenv("AWS_ACCESS_KEY_ID") == "" || os.Getenv("AWS_SECRET_ACCESS_KEY") == "" {
		return nil, errors.New("s3:// requires the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" || len(endpoint.Path) > 1 {
		return nil, errors.New("AWS_ENDPOINT_URL and AWS_ENDPOINT_URL_S3 must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxConcurrentReads
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", Transport: transport,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxRequestAttempts,
	})
	return s3Bucket{core, name, prefix}, err
}

func (b s3Bucket) GetLocation() string {
	return b.core.EndpointURL().JoinPath(b.name, b.prefix).String()
}

func (b s3Bucket) PutObject(ctx context.Context, key string, data []byte) error {
	// The caller reads the object back, which makes a signed hash of the payload redundant. Object Lock requires Content-MD5.
	digest := md5.Sum(data)
	_, err := b.core.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(data), int64(len(data)),
		base64.StdEncoding.EncodeToString(digest[:]), "", minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

func (b s3Bucket) ReadObject(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, info, _, err := b.core.GetObject(ctx, b.name, path.Join(b.prefix, key), options)
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey || response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	if info.Size >= 0 && info.Size < size {
		return nil, fmt.Errorf("%w: %d bytes at offset %d, expected %d", ErrDamaged, info.Size, offset, size)
	}
	data := make([]byte, size)
	_, err = io.ReadFull(body, data)
	return data, err
}

func (b s3Bucket) ListNames(ctx context.Context, directory string) (names []string, _ error) {
	for object := range b.core.Client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, directory) + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, path.Base(object.Key))
	}
	return names, ctx.Err() // the iterator ends silently with ctx
}

func (b s3Bucket) DeleteObject(ctx context.Context, key string) error {
	return b.core.RemoveObject(ctx, b.name, path.Join(b.prefix, key), minio.RemoveObjectOptions{})
}
