// Package s3test gives tests a real S3 server, and ways to make it slow, full or unreachable.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	bucketName = "archive"
	accessKey  = "test-access-key"
	secretKey  = "test-secret-key"
	region     = "us-east-1"
	identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
	startTimeout = 2 * time.Minute
)

// A Fault handles a request in the server's place. It may pass it on to server.
type Fault func(w http.ResponseWriter, r *http.Request, server http.Handler)

// A Server is SeaweedFS on loopback, behind a proxy that can play faults.
type Server struct {
	endpoint string
	fault    atomic.Pointer[Fault]
}

// StartSeaweedFS returns a server that lasts as long as the test. It skips the test if `weed` is not installed.
// It takes 17 s, nearly all of it idle.
func StartSeaweedFS(t testing.TB) *Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	ports, err := local.ReservePorts(8)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	dir := t.TempDir()
	config := filepath.Join(dir, "s3.json")
	if err := os.WriteFile(config, []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=64",
		"-s3", "-s3.ip.bind=127.0.0.1", "-s3.config=" + config, "-s3.iam=false", "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(dir, "f"), "-s3.localSocket=" + filepath.Join(dir, "s"),
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports.Base+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, ports.Base+2*i+1))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	weed := exec.CommandContext(t.Context(), "weed", args...)
	weed.Dir, weed.Stdout, weed.Stderr = dir, log, log
	weed.Env = []string{"HOME=" + dir, "TMPDIR=" + dir, "AWS_EC2_METADATA_DISABLED=true"}
	if err := weed.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = weed.Wait() }) // The test's end has killed it.

	target := &url.URL{Scheme: "http", Host: "127.0.0.1:" + strconv.Itoa(ports.Base)}
	if err := makeBucket(t.Context(), target.String()); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, output)
	}
	return proxyTo(t, target)
}

func clientOf(endpoint string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: region, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
}

// Put stores an object in the server's bucket.
func (s *Server) Put(t testing.TB, name string, data []byte) {
	t.Helper()
	if _, err := clientOf(s.endpoint).PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &name, Body: bytes.NewReader(data)}); err != nil {
		t.Fatal(err)
	}
}

func makeBucket(ctx context.Context, endpoint string) error {
	client := clientOf(endpoint)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	put := func(name string) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &name, Body: strings.NewReader(name)})
		return err
	}
	// SeaweedFS makes buckets before its master can take a write. And in its first 15 s, it holds every write but the first.
	for _, step := range []func() error{
		func() error {
			_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
			return err
		},
		func() error { return put("first") },
		func() error { return put("second") },
	} {
		for err := step(); err != nil; err = step() {
			if ctx.Err() != nil {
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

func proxyTo(t testing.TB, target *url.URL) *Server {
	s := new(Server)
	pass := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			r.Out.Host = r.In.Host // It is signed.
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := s.fault.Load(); fault != nil && *fault != nil {
			(*fault)(w, r, pass)
		} else {
			pass.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() {
		proxy.CloseClientConnections()
		proxy.Close()
	})
	s.endpoint = proxy.URL
	return s
}

// URL names a store in the server's bucket. A process needs Environment to open it.
func (*Server) URL(prefix string) string { return "s3://" + bucketName + "/" + prefix }

// Environment returns the settings with which the AWS SDK talks to this server, and to nothing else.
func (s *Server) Environment() []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=", "AWS_PROFILE=", "AWS_REGION=" + region,
		"AWS_ENDPOINT_URL=" + s.endpoint, "AWS_ENDPOINT_URL_S3=" + s.endpoint, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

// Play makes all later requests meet a fault, or none if it is nil.
func (s *Server) Play(fault Fault) { s.fault.Store(&fault) }
