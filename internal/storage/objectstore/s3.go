package objectstore

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// maxSinglePutBytes exceeds almost every segment. Unlike a multipart upload, a single request leaves nothing behind if it is interrupted.
	maxSinglePutBytes = 1 << 30
)

// getTransport lets all stores of a process share their connections.
var getTransport = sync.OnceValues(func() (*http.Transport, error) { return minio.DefaultTransport(true) })

// s3Store keeps the objects under one prefix of a bucket.
type s3Store struct {
	client         *minio.Client
	bucket, prefix string
}

func openS3(bucketAndPrefix string) (Store, error) {
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	client, err := newS3Client(bucket, prefix, new(serverRecorder))
	if err != nil {
		return nil, err
	}
	return &s3Store{client: client, bucket: bucket, prefix: strings.Trim(prefix, "/")}, nil
}

// newS3Client takes the endpoint and the credentials from the environment alone. No error quotes an input that may hold a secret.
// It sends its requests through recorder.
func newS3Client(bucket, prefix string, recorder *serverRecorder) (*minio.Client, error) {
	if s3utils.CheckValidBucketNameStrict(bucket) != nil || strings.Contains(prefix, "?") {
		return nil, errcode.New(errcode.InvalidInput, "the location is not s3://BUCKET/PREFIX; credentials and the endpoint belong in the environment")
	}
	accessKey, secretKey := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if accessKey == "" || secretKey == "" {
		return nil, errcode.New(errcode.InvalidInput, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set in the environment of every process that accesses the bucket")
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errcode.New(errcode.InvalidInput, "AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL is not an http:// or https:// URL without a path")
	}
	if recorder.transport, err = getTransport(); err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(accessKey, secretKey, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: endpoint.Scheme == "https", Transport: recorder,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, errcode.New(errcode.InvalidInput, "S3 endpoint %s: %w", endpoint.Host, err)
	}
	// By default the library replaces an AWS endpoint by its dual-stack name, which a firewall or a VPC endpoint may not admit.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return client, nil
}

func (s *s3Store) getKey(name string) string { return path.Join(s.prefix, name) }

func convertS3Error(err error) error {
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fs.ErrNotExist
	}
	return err
}

// Put sends a checksum, without which a bucket with Object Lock refuses an upload. For that, the
// library reads the contents of a single request twice, and buffers one part of a multipart upload.
func (s *s3Store) Put(ctx context.Context, name string, contents *io.SectionReader) error {
	options := minio.PutObjectOptions{DisableMultipart: contents.Size() <= maxSinglePutBytes, SendContentMd5: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.getKey(name), contents, contents.Size(), options)
	return err
}

func (s *s3Store) OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.getKey(name), options)
	return body, convertS3Error(err)
}

func (s *s3Store) GetSize(ctx context.Context, name string) (int64, error) {
	info, err := s.client.StatObject(ctx, s.bucket, s.getKey(name), minio.StatObjectOptions{})
	return info.Size, convertS3Error(err)
}

func (s *s3Store) List(ctx context.Context, directory string) (names []string, err error) {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.getKey(directory) + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, path.Base(object.Key))
	}
	slices.Sort(names)
	return names, ctx.Err()
}
