package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gopkg.in/ini.v1"
)

// credentialsFileLifetime is how long the content of the file is used, so that a long job follows rotated keys.
const credentialsFileLifetime = time.Minute

// bucketNamePattern excludes an ARN, from which the library would derive another host.
var bucketNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{1,253}[A-Za-z0-9]$`)

// S3Config is all that the client uses. Nothing has a default, and the library's
// packages that search for credentials are not linked.
type S3Config struct {
	// Endpoint is an http or https URL. Requests use path-style addresses below it.
	Endpoint, Region string
	// CredentialsFile has the format of ~/.aws/credentials, and Profile is its section.
	CredentialsFile, Profile string
	// The keys are used if CredentialsFile is empty. SessionToken is optional.
	AccessKeyID, SecretAccessKey, SessionToken string
	// RetryTimeout is how long a request is repeated after transient errors.
	RetryTimeout time.Duration
}

// OpenS3 returns the Store at a location s3://BUCKET/PREFIX, and sends no request. Its errors
// repeat neither the location nor the endpoint, into which a user may have put a secret.
func OpenS3(location string, config S3Config) (Store, error) {
	_, path, _ := strings.Cut(location, "://")
	name, prefix, _ := strings.Cut(strings.TrimSuffix(path, "/"), "/")
	if !bucketNamePattern.MatchString(name) || strings.ContainsAny(prefix, "?#") {
		return nil, errors.New("the location must be s3://BUCKET/PREFIX, without credentials, port or query")
	}
	if prefix != "" {
		if slices.ContainsFunc(strings.Split(prefix, "/"), func(segment string) bool { return segment == "" || segment == "." || segment == ".." }) {
			return nil, errors.New(`the prefix of the location has a segment that is empty, "." or ".."`)
		}
		prefix += "/"
	}
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.Hostname() == "" || endpoint.User != nil || strings.ContainsAny(config.Endpoint, "?#") {
		return nil, errors.New("the S3 endpoint must be https://HOST[:PORT] or http://HOST[:PORT], without credentials or query")
	}
	if config.RetryTimeout <= 0 {
		return nil, fmt.Errorf("timeout=%v must be positive", config.RetryTimeout)
	}
	if _, err := config.readCredentials(context.Background()); err != nil {
		return nil, err
	}
	credentials := aws.NewCredentialsCache(aws.CredentialsProviderFunc(config.readCredentials))
	client := s3.New(s3.Options{
		BaseEndpoint: &config.Endpoint, Region: config.Region, UsePathStyle: true, DisableS3ExpressSessionAuth: new(true),
		Credentials: credentials,
		HTTPClient:  newHTTPClient(config.RetryTimeout / idleTimeoutsPerRetryTimeout), Retryer: aws.NopRetryer{},
		// The library sends a body without waiting for 100 Continue, which responseObserver would take for the response to it.
		ContinueHeaderThresholdBytes: -1,
		// Not every server knows the newer checksums. PutObject sends Content-MD5.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	store := &bucket{client: client, name: name, prefix: prefix, endpoint: config.Endpoint, retryTimeout: config.RetryTimeout, largeHedges: make(chan struct{}, 1)}
	if config.CredentialsFile != "" {
		store.credentialsFile = credentials
	}
	return store, nil
}

func (c S3Config) readCredentials(context.Context) (aws.Credentials, error) {
	if c.CredentialsFile == "" {
		if c.AccessKeyID == "" || c.SecretAccessKey == "" {
			return aws.Credentials{}, errors.New("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or --s3-credentials-file")
		}
		return aws.Credentials{AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey, SessionToken: c.SessionToken}, nil
	}
	text, err := os.ReadFile(c.CredentialsFile)
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("read the S3 credentials: %w", err)
	}
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, InsensitiveKeys: true}, text)
	if err != nil {
		// The parser's error quotes the line, which may be a secret.
		return aws.Credentials{}, fmt.Errorf("credentials_file=%q is not an INI file with a section [%s]", c.CredentialsFile, c.Profile)
	}
	values := file.Section(c.Profile).KeysHash()
	credentials := aws.Credentials{
		AccessKeyID: values["aws_access_key_id"], SecretAccessKey: values["aws_secret_access_key"], SessionToken: values["aws_session_token"],
		CanExpire: true, Expires: time.Now().Add(credentialsFileLifetime),
	}
	if !credentials.HasKeys() {
		return aws.Credentials{}, fmt.Errorf("credentials_file=%q lacks aws_access_key_id or aws_secret_access_key in section [%s]", c.CredentialsFile, c.Profile)
	}
	return credentials, nil
}
