package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func executeCommandLine(t *testing.T, line string) error {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(strings.Fields(line))
	return root.ExecuteContext(t.Context())
}

func TestBulkCommandsRefuseURLs(t *testing.T) {
	for _, name := range []string{"backup", "backup verify", "restore", "export", "import"} {
		testcheck.CheckErrorText(t, executeCommandLine(t, name+" GS://bucket"), `scheme="GS"`)
		testcheck.CheckErrorText(t, executeCommandLine(t, name+" file:///backups"), `scheme="file"`)
	}
	for _, name := range []string{"export", "import"} {
		testcheck.CheckErrorText(t, executeCommandLine(t, name+" s3://bucket/name"), `scheme="s3"`)
	}
	if err := requireLocalPaths(nil, []string{"backup-2027-01-09T12:00", "/mnt/a://b", "-"}); err != nil {
		t.Error(err)
	}
}

func TestS3LocationTakesItsEndpointAndKeysOnlyFromFlagsAndTheEnvironment(t *testing.T) {
	server := s3test.StartServer(t)
	for _, name := range strings.Fields("AWS_ENDPOINT_URL AWS_ENDPOINT_URL_S3 AWS_REGION AWS_PROFILE AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN") {
		t.Setenv(name, "")
	}
	// openStore sends no request.
	_, err := (&locationFlags{}).openStore(s3test.GetLocation("a"), defaultBulkTimeout)
	testcheck.CheckErrorText(t, err, "needs --s3-endpoint")
	t.Setenv("AWS_ENDPOINT_URL", server.Endpoint)
	_, err = (&locationFlags{}).openStore(s3test.GetLocation("a"), defaultBulkTimeout)
	testcheck.CheckErrorText(t, err, "needs AWS_ACCESS_KEY_ID")

	verify := "backup verify " + s3test.GetLocation("a")
	t.Setenv("AWS_ACCESS_KEY_ID", s3test.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3test.SecretAccessKey)
	testcheck.CheckErrorText(t, executeCommandLine(t, verify), "holds no parakv backup")
	t.Setenv("AWS_ACCESS_KEY_ID", "wrong")
	testcheck.CheckErrorText(t, executeCommandLine(t, verify), "denied access")
	flags := strings.Join(server.WriteCredentialsFile(t), " ")
	testcheck.CheckErrorText(t, executeCommandLine(t, verify+" "+flags), "holds no parakv backup")
	testcheck.CheckErrorText(t, executeCommandLine(t, "backup verify backups/a "+flags), "is a directory, but the --s3 flags")
}

func TestPartFlagRefusesAPartOutsideItsCount(t *testing.T) {
	for _, text := range []string{"", "2", "0/4", "5/4", "1/65", "1/2/3", "-1/-1"} {
		testcheck.CheckErrorText(t, new(partFlag).Set(text), "expected I/N")
	}
}
