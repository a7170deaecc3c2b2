package objects

import (
	"context"
	"errors"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"
)

// This file sets up the AWS SDK so that other servers than Amazon's accept its requests.

// rereadPeriod is how long a key from a credentials file is used before the file is read again.
const rereadPeriod = time.Second

// openPlain applies the URL's options and the AWS settings.
func openPlain(ctx context.Context, u url.URL) (b *blob.Bucket, client *s3.Client, err error) {
	query := u.Query()
	// Many servers refuse checksums in trailers, and the SDK logs every reply without one. An archive's objects have their own.
	for _, option := range []string{"request_checksum_calculation", "response_checksum_validation"} {
		if !query.Has(option) && os.Getenv("AWS_"+strings.ToUpper(option)) == "" {
			query.Set(option, "when_required")
		}
	}
	u.RawQuery = query.Encode()
	if b, err = new(s3blob.URLOpener).OpenBucketURL(ctx, &u); err == nil {
		b.As(&client)
	}
	return b, client, err
}

func openClient(ctx context.Context, u url.URL) (*blob.Bucket, error) {
	b, client, err := openPlain(ctx, u)
	if err != nil {
		return nil, err
	}
	o := client.Options()
	if o.Region == "" { // Every request would fail, saying only that a DNS name is not valid.
		return nil, errors.Join(errors.New("the bucket's region is not known: set AWS_REGION"), b.Close())
	}
	if slices.Contains(sourcesOf(o.Credentials), aws.CredentialSourceProfile) {
		o.Credentials = rereading(u, o.Credentials)
	}
	o.HTTPClient, o.APIOptions = watchedClient{o.HTTPClient}, append(o.APIOptions, leaveEncodingUnsigned)
	if !isDirectoryBucket(&u) { // Only Amazon's directory buckets do not take Content-MD5.
		o.APIOptions = append(o.APIOptions, smithyhttp.AddContentChecksumMiddleware)
	}
	*client = *s3.New(o) // The library has no other way to join a URL's options with further ones.
	return b, nil
}

func isDirectoryBucket(u *url.URL) bool { return strings.HasSuffix(u.Host, "--x-s3") }

// leaveEncodingUnsigned has Accept-Encoding set only after the request is signed, since proxies rewrite that header.
func leaveEncodingUnsigned(stack *middleware.Stack) error {
	setEncoding, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(setEncoding, middleware.After)
}

func sourcesOf(provider aws.CredentialsProvider) []aws.CredentialSource {
	if p, tells := provider.(aws.CredentialProviderSource); tells {
		return p.ProviderSources()
	}
	return nil
}

// rereading follows a credentials file, which the SDK reads only once. While the file gives
// no key in the same way, as when it is half written, the last one is used.
func rereading(u url.URL, last aws.CredentialsProvider) aws.CredentialsProvider {
	return aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) { // The cache makes one call at a time.
		if b, client, err := openPlain(ctx, u); err == nil {
			defer b.Close()
			if fresh := client.Options().Credentials; slices.Equal(sourcesOf(fresh), sourcesOf(last)) {
				last = fresh
			}
		}
		key, err := last.Retrieve(ctx)
		if !key.CanExpire {
			key.CanExpire, key.Expires = true, time.Now().Add(rereadPeriod)
		}
		return key, err
	}))
}
