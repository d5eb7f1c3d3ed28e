package objectstore_test

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// failAlternateRequests applies fault to the first attempt of each call.
func failAlternateRequests(server *s3test.Server, fault s3test.Fault) *atomic.Int64 {
	var requestCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		if requestCount.Add(1)%2 == 1 {
			fault(response, request, backend)
		} else {
			backend.ServeHTTP(response, request)
		}
	})
	return &requestCount
}

func makeErrorFault(statusCode int, code string) s3test.Fault {
	return func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		s3test.WriteError(response, statusCode, code)
	}
}

func TestS3RepeatsRequestsAfterTransientFaults(t *testing.T) {
	server := s3test.StartServer(t)
	expected := testcheck.MakeRandomText(1, 9<<20)
	for name, fault := range map[string]s3test.Fault{
		"overload":         makeErrorFault(http.StatusServiceUnavailable, "SlowDown"),
		"concurrent-write": makeErrorFault(http.StatusConflict, "ConditionalRequestConflict"),
		"lost-request":     func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"lost-response": func(_ http.ResponseWriter, request *http.Request, backend http.Handler) {
			backend.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		},
		"half-response": func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
			recorder := httptest.NewRecorder()
			backend.ServeHTTP(recorder, request)
			maps.Copy(response.Header(), recorder.Header())
			response.WriteHeader(recorder.Code)
			_, _ = response.Write(recorder.Body.Bytes()[:recorder.Body.Len()/2])
			_ = http.NewResponseController(response).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := s3test.OpenStore(t, name, server.GetConfig())
			failAlternateRequests(server, fault)
			version := putObject(t, store, "a", "first", objectstore.Absent)
			failAlternateRequests(server, fault)
			putObject(t, store, "a", expected, version)
			failAlternateRequests(server, fault)
			_, err := store.PutObject(t.Context(), "a", []byte("stale"), version)
			checkErrorIs(t, err, objectstore.ErrConflict)
			requestCount := failAlternateRequests(server, fault)
			content, err := readWholeObject(t.Context(), store, "a")
			if err != nil || string(content) != expected || requestCount.Load() != 4 {
				t.Errorf("read %d bytes with error=%v in request_count=%d, expected %d bytes and two attempts of two chunks", len(content), err, requestCount.Load(), len(expected))
			}
			if names, err := store.ListObjects(t.Context()); err != nil || !slices.Equal(names, []string{"a"}) {
				t.Errorf("names=%q error=%v, expected one object", names, err)
			}
		})
	}
}

func TestS3ErrorsNameTheirCause(t *testing.T) {
	server := s3test.StartServer(t)
	shortTimeoutConfig := server.GetConfig()
	shortTimeoutConfig.RetryTimeout = 300 * time.Millisecond
	server.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() })
	_, err := s3test.OpenStore(t, "a", shortTimeoutConfig).OpenObject(t.Context(), "a")
	testcheck.CheckErrorText(t, err, "the store was unreachable, overloaded or full for timeout=300ms")

	store := s3test.OpenStore(t, "a", server.GetConfig())
	for expected, fault := range map[string]s3test.Fault{
		"the store is full": makeErrorFault(http.StatusInsufficientStorage, "StorageFull"),
		"the store redirects": func(response http.ResponseWriter, request *http.Request, _ http.Handler) {
			if request.URL.Path == "/redirected" {
				t.Error("the client followed the redirect")
			}
			response.Header().Set("Location", server.Endpoint+"/redirected")
			s3test.WriteError(response, http.StatusTemporaryRedirect, "TemporaryRedirect")
		},
	} {
		server.SetFault(fault)
		_, err := store.PutObject(t.Context(), "a", make([]byte, 4<<20), objectstore.Absent)
		testcheck.CheckErrorText(t, err, expected)
	}
	for _, header := range []string{"If-Match", "If-None-Match"} {
		server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
			if request.Header.Get(header) == "" {
				backend.ServeHTTP(response, request)
			} else {
				response.Header().Set("ETag", `"accepted"`)
			}
		})
		_, _, err = objectstore.AcquireLease(t.Context(), store, header, time.Hour)
		testcheck.CheckErrorText(t, err, "the store ignores the conditions")
	}
	server.SetFault(nil)

	wrongKey, wrongSecret := server.GetConfig(), server.GetConfig()
	wrongKey.AccessKeyID, wrongSecret.SecretAccessKey = "wrong", "wrong"
	wrongConfigs := []objectstore.S3Config{wrongKey}
	if server.IsReal {
		wrongConfigs = append(wrongConfigs, wrongSecret)
	}
	for _, config := range wrongConfigs {
		_, _, err = s3test.OpenStore(t, "a", config).ReadObject(t.Context(), "a", 1)
		testcheck.CheckErrorText(t, err, "the store denied access; check the credentials")
	}
	otherBucket, err := objectstore.OpenS3("s3://missing", server.GetConfig())
	testcheck.RequireNoError(t, err)
	_, err = otherBucket.OpenObject(t.Context(), "a")
	testcheck.CheckErrorText(t, err, "the bucket does not exist")
	if errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error=%v would be taken for an empty location", err)
	}
}

func TestS3RefusesAnUntrustedCertificateAtOnce(t *testing.T) {
	listener := httptest.NewTLSServer(http.NotFoundHandler())
	defer listener.Close()
	config := objectstore.S3Config{Endpoint: listener.URL, Region: "a", AccessKeyID: "key", SecretAccessKey: "secret", RetryTimeout: time.Hour}
	_, err := s3test.OpenStore(t, "a", config).ListObjects(t.Context())
	testcheck.CheckErrorText(t, err, "certificate")
}

func TestS3ReaderNoticesAReplacedObject(t *testing.T) {
	store := s3test.OpenStore(t, "a", s3test.StartServer(t).GetConfig())
	version := putObject(t, store, "a", strings.Repeat("1", 9<<20), objectstore.Absent)
	reader, err := store.OpenObject(t.Context(), "a")
	testcheck.RequireNoError(t, err)
	putObject(t, store, "a", strings.Repeat("2", 9<<20), version)
	_, err = io.ReadAll(reader)
	checkErrorIs(t, err, objectstore.ErrConflict)
}

// OpenS3 sends no request, so nothing listens at the endpoint.
func TestOpenS3RefusesAnIncompleteConfigurationAndRepeatsNoSecret(t *testing.T) {
	writeFile := func(text string) string {
		path := filepath.Join(t.TempDir(), "credentials")
		testcheck.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	for _, test := range []struct {
		location string
		edit     func(*objectstore.S3Config)
		expected string
	}{
		{"s3://", nil, "must be s3://BUCKET/PREFIX"},
		{"s3://key:SECRET@bucket/a", nil, "must be s3://BUCKET/PREFIX"},
		{"s3://bucket/a?key=SECRET", nil, "must be s3://BUCKET/PREFIX"},
		{"s3://bucket/a/../b", nil, "has a segment"},
		{"s3://bucket//a", nil, "has a segment"},
		{"s3://bucket", func(c *objectstore.S3Config) { c.Endpoint = "" }, "the S3 endpoint must be"},
		{"s3://bucket", func(c *objectstore.S3Config) { c.Endpoint = "127.0.0.1:1" }, "the S3 endpoint must be"},
		{"s3://bucket", func(c *objectstore.S3Config) { c.Endpoint = "http://key:SECRET@127.0.0.1:1" }, "the S3 endpoint must be"},
		{"s3://bucket", func(c *objectstore.S3Config) { c.AccessKeyID = "" }, "needs AWS_ACCESS_KEY_ID"},
		{"s3://bucket", func(c *objectstore.S3Config) { c.CredentialsFile = t.TempDir() + "/missing" }, "no such file"},
		{"s3://bucket", func(c *objectstore.S3Config) { c.CredentialsFile = writeFile("SECRET") }, "is not an INI file"},
		{"s3://bucket", func(c *objectstore.S3Config) {
			c.CredentialsFile = writeFile("[other]\naws_access_key_id=a\naws_secret_access_key=SECRET")
		}, "in section [default]"},
	} {
		config := objectstore.S3Config{Endpoint: "http://127.0.0.1:1", Region: "a", Profile: "default", AccessKeyID: "key", SecretAccessKey: "SECRET", RetryTimeout: time.Second}
		if test.edit != nil {
			test.edit(&config)
		}
		_, err := objectstore.OpenS3(test.location, config)
		testcheck.CheckErrorText(t, err, test.expected)
		if err != nil && strings.Contains(strings.ReplaceAll(err.Error(), "AWS_SECRET", ""), "SECRET") {
			t.Errorf("error=%v contains the secret", err)
		}
	}
}
