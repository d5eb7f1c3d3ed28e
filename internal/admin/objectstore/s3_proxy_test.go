package objectstore_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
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
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// failFirstRequest applies fault to the next request only.
func failFirstRequest(server *s3test.Server, fault s3test.Fault) {
	var hasFailed atomic.Bool
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		if hasFailed.Swap(true) {
			backend.ServeHTTP(response, request)
		} else {
			fault(response, request, backend)
		}
	})
}

// bufferRequest reads the whole request, as a proxy does, and returns a function that yields copies of it.
func bufferRequest(request *http.Request) func() *http.Request {
	body, _ := io.ReadAll(request.Body) // The backend refuses a short body.
	return func() *http.Request {
		duplicate := request.Clone(request.Context())
		duplicate.Body = io.NopCloser(bytes.NewReader(body))
		return duplicate
	}
}

func TestS3WriteSucceedsBehindAProxy(t *testing.T) {
	server := s3test.StartServer(t)
	for name, fault := range map[string]s3test.Fault{
		"repeated": func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
			copyRequest := bufferRequest(request)
			backend.ServeHTTP(httptest.NewRecorder(), copyRequest())
			backend.ServeHTTP(response, copyRequest())
		},
		"no-etag": func(_ http.ResponseWriter, request *http.Request, backend http.Handler) {
			backend.ServeHTTP(httptest.NewRecorder(), request)
		},
		"origin-timeout":    makeErrorFault(524, ""),
		"operation-aborted": makeErrorFault(http.StatusConflict, "OperationAborted"),
	} {
		t.Run(name, func(t *testing.T) {
			store := s3test.OpenStore(t, name, server.GetConfig())
			failFirstRequest(server, fault)
			putObject(t, store, "a", "second", putObject(t, store, "a", "first", objectstore.Absent))
		})
	}
}

func TestS3RereadsTheCredentialsOfAnExpiredToken(t *testing.T) {
	server := s3test.StartServer(t)
	config := server.GetConfig()
	config.CredentialsFile, config.Profile = filepath.Join(t.TempDir(), "credentials"), "default"
	writeCredentials := func(keyID string) error {
		return os.WriteFile(config.CredentialsFile, fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=%s\n", keyID, s3test.SecretAccessKey), 0o600)
	}
	testcheck.RequireNoError(t, writeCredentials("expired"))
	failFirstRequest(server, func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		if err := writeCredentials(s3test.AccessKeyID); err != nil {
			t.Error(err)
		}
		s3test.WriteError(response, http.StatusBadRequest, "ExpiredToken")
	})
	putObject(t, s3test.OpenStore(t, "a", config), "a", "first", objectstore.Absent)
}

func makeBodyFault(body string) s3test.Fault {
	return func(response http.ResponseWriter, _ *http.Request, _ http.Handler) { fmt.Fprint(response, body) }
}

func TestS3ListingIsCompleteOrFails(t *testing.T) {
	server := s3test.StartServer(t)
	store := s3test.OpenStore(t, "a", server.GetConfig())
	putObject(t, store, "b", "", objectstore.Absent)
	for _, body := range []string{"", "<html><body>Sign in</body></html>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"} {
		failFirstRequest(server, makeBodyFault(body))
		if names, err := store.ListObjects(t.Context()); err != nil || !slices.Equal(names, []string{"b"}) {
			t.Errorf("body=%q gave names=%q error=%v, expected the object", body, names, err)
		}
	}

	config := server.GetConfig()
	config.RetryTimeout = 300 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	server.SetFault(makeBodyFault("<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>1</NextContinuationToken></ListBucketResult>"))
	_, err := s3test.OpenStore(t, "a", config).ListObjects(ctx)
	testcheck.CheckErrorText(t, err, "timeout=300ms")
}

func TestS3LocationThatCannotBeListedIsRefusedAtOnce(t *testing.T) {
	server := s3test.StartServer(t)
	for index, contents := range []string{"", "<Contents><Key>changed/lease</Key></Contents>"} {
		server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
			if request.URL.Query().Has("list-type") {
				fmt.Fprintf(response, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", contents)
			} else {
				backend.ServeHTTP(response, request)
			}
		})
		_, _, err := objectstore.AcquireLease(t.Context(), s3test.OpenStore(t, fmt.Sprint(index), server.GetConfig()), "lease", time.Hour)
		testcheck.CheckErrorText(t, err, "a prefix with a backslash, a control character")
	}
}

func TestS3ReadLeavesAConnectionThatTrickles(t *testing.T) {
	server := s3test.StartServer(t)
	expected := strings.Repeat("1", 1<<20)
	putObject(t, s3test.OpenStore(t, "a", server.GetConfig()), "a", expected, objectstore.Absent)
	failFirstRequest(server, func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		recorder := httptest.NewRecorder()
		backend.ServeHTTP(recorder, request)
		maps.Copy(response.Header(), recorder.Header())
		response.WriteHeader(recorder.Code)
		for timers.SleepFor(request.Context(), 10*time.Millisecond) == nil {
			_, _ = response.Write(recorder.Body.Next(1))
			_ = http.NewResponseController(response).Flush()
		}
	})
	config := server.GetConfig()
	config.RetryTimeout = 6 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if content, err := readWholeObject(ctx, s3test.OpenStore(t, "a", config), "a"); string(content) != expected {
		t.Errorf("read %d bytes with error=%v, expected %d", len(content), err, len(expected))
	}
}

func TestS3UploadFinishesAfterAProxyHasBufferedIt(t *testing.T) {
	server := s3test.StartServer(t)
	config := server.GetConfig()
	config.RetryTimeout = 3 * time.Second
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		copyRequest := bufferRequest(request)
		if request.Method != http.MethodPut || timers.SleepFor(request.Context(), config.RetryTimeout+time.Second) == nil {
			backend.ServeHTTP(response, copyRequest())
		}
	})
	putObject(t, s3test.OpenStore(t, "a", config), "a", strings.Repeat("1", 1<<20), objectstore.Absent)
}

func TestS3ErrorAfterALongUploadIsRepeated(t *testing.T) {
	for name, failRequest := range map[string]func(http.ResponseWriter){
		"status": func(response http.ResponseWriter) { response.WriteHeader(http.StatusInternalServerError) },
		"reset":  func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			server := s3test.StartServer(t)
			config := server.GetConfig()
			config.RetryTimeout = 3 * time.Second
			// The first attempt and its hedge both end after the retry timeout.
			var attemptCount atomic.Int32
			server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
				copyRequest := bufferRequest(request)
				if request.Method != http.MethodPut || attemptCount.Add(1) > 2 {
					backend.ServeHTTP(response, copyRequest())
				} else if timers.SleepFor(request.Context(), config.RetryTimeout+time.Second) == nil {
					failRequest(response)
				}
			})
			putObject(t, s3test.OpenStore(t, "a", config), "a", strings.Repeat("1", 1<<20), objectstore.Absent)
		})
	}
}

func TestS3UploadFinishesAfterALateInterimResponse(t *testing.T) {
	server := s3test.StartServer(t)
	config := server.GetConfig()
	config.RetryTimeout = 3 * time.Second
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		if request.Method != http.MethodPut {
			backend.ServeHTTP(response, request)
			return
		}
		// The socket takes the body meanwhile. The first read then answers any Expect header.
		time.Sleep(300 * time.Millisecond)
		copyRequest := bufferRequest(request)
		if timers.SleepFor(request.Context(), config.RetryTimeout) == nil {
			backend.ServeHTTP(response, copyRequest())
		}
	})
	putObject(t, s3test.OpenStore(t, "a", config), "a", strings.Repeat("1", 2<<20), objectstore.Absent)
}
