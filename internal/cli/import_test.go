package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

func formatRowLine(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"value":%q}`+"\n", key, value)
}

// checkError runs a command line whose arguments contain no spaces.
func (s dataShell) checkError(commandLine, stdin string, expectedCode exitCode, expected string) {
	s.t.Helper()
	if _, stderr := s.runCommand(expectedCode, stdin, strings.Fields(commandLine)...); !strings.Contains(stderr, expected) {
		s.t.Errorf("%s: stderr=%.300q, expected %q", commandLine, stderr, expected)
	}
}

func TestImportAndExportRoundTripInEveryEncoding(t *testing.T) {
	shell := startDataShell(t)
	const text = `{"key":"t/a","value":""}` + "\n" + `{"key":"t/b \"é\"","value":"line\nend\u009b\u0000"}` + "\n"
	shell.checkOutput("import", text, exitSuccess, "Imported 2 rows (0.0 MB), of which 0 were already present.\n")
	shell.checkOutput("export", "", exitSuccess, text)
	shell.checkOutput("import - --encoding hex --json", formatRowLine("ff00", "fe"), exitSuccess, `{"row_count":1,"byte_count":3,"unchanged_row_count":0}`+"\n")
	shell.checkOutput("export --encoding base64 --start /w==", "", exitSuccess, formatRowLine("/wA=", "/g=="))
	shell.checkOutput("export --prefix t/ --unordered", "", exitSuccess, text)

	shell.checkOutput("export --start t/a --end t/a", "", exitSuccess, "")
	committed, _ := shell.runCommand(exitSuccess, "", "put", "t/a", "")
	shell.runCommand(exitSuccess, "", "put", "t/a", "later")
	shell.checkOutput("export --prefix t/ --at "+strings.TrimPrefix(committed, "committed commit_timestamp="), "", exitSuccess, text)

	scanned, _ := shell.runCommand(exitSuccess, "", "scan", "--json", "--encoding=base64")
	shell.checkOutput("import --encoding base64", scanned, exitSuccess, "Imported 3 rows (0.0 MB), of which 3 were already present.\n")

	directory := t.TempDir()
	path := filepath.Join(directory, "rows.jsonl")
	shell.checkError("export "+path, "", exitFailure, "is not UTF-8")
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("a failed export left entries=%v, error %v", entries, err)
	}
	shell.runCommand(exitSuccess, "", "export", path, "--encoding=hex")
	shell.checkError("export "+path, "", exitFailure, "already exists")
	shell.checkOutput("import --encoding hex "+path, "", exitSuccess, "Imported 3 rows (0.0 MB), of which 3 were already present.\n")
}

func TestImportReadsFilesAsEditorsSaveThem(t *testing.T) {
	shell := startDataShell(t)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(formatRowLine("c", "é"))
	if err != nil {
		t.Fatal(err)
	}
	shell.runCommand(exitSuccess, "\ufeff"+`{"key":"a","value":"1"}`+"\r\n\r\n  "+`{ "value" : "2", "k\u0065y" : "b" }`, "import")
	shell.runCommand(exitSuccess, utf16, "import")
	shell.checkOutput("import", "\n", exitSuccess, "Imported 0 rows (0.0 MB), of which 0 were already present.\n")
	shell.checkOutput("export", "", exitSuccess, formatRowLine("a", "1")+formatRowLine("b", "2")+formatRowLine("c", "é"))
}

func TestImportNamesTheInvalidLineAndItsCause(t *testing.T) {
	shell := startDataShell(t)
	for line, expected := range map[string]string{
		`key,value`:                           "expected one JSON object per line",
		`[{"key":"a","value":"1"}]`:           "expected one JSON object per line",
		`{"key":"a","value":"1`:               "expected one JSON object per line, but the line ends",
		`{"key":"a","value":"1"},`:            "expected one JSON object per line, ended by LF or CRLF: more text follows at byte 24",
		`{"key":"a"}`:                         `a row needs the fields "key" and "value"`,
		`{"key":"a","value":1}`:               `field "value" must be a string`,
		`{"key":"a","value":null}`:            `field "value" must be a string`,
		`{"Key":"a","value":"1"}`:             `field "Key" is unknown`,
		`{"key":"a","exists":false}`:          `field "exists" must be true`,
		`{"key":"a","value":"1","value":"2"}`: "the JSON is invalid at byte 24: duplicate",
		`{"key":"a","value":"\ud800!"}`:       "the JSON is invalid at byte 21: invalid surrogate",
		"{\"key\":\"a\",\"value\":\"\xe9\"}":  "the text is not UTF-8",
		formatRowLine("", "1"):                "key is empty",
		formatRowLine(strings.Repeat("k", parakvv1.MaxKeyBytes+1), ""):    "key_bytes=4097 exceeds",
		formatRowLine("a", strings.Repeat("v", parakvv1.MaxValueBytes+1)): "value_bytes=1048577 exceeds",
	} {
		shell.checkError("import", formatRowLine("valid", "1")+"\n"+line, exitFailure, "line 3: "+expected)
	}
	shell.checkError("import", strings.Repeat("x", 3*bulk.MaxLineBytes), exitFailure, "line 1: the line exceeds max_line_bytes")
	shell.checkError("import --encoding hex", formatRowLine("61", "secret"), exitFailure, "line 1: value is not valid for --encoding=hex")
	shell.checkOutput("export", "", exitSuccess, "")
}

func TestImportOfManyChunksStopsExactlyBeforeTheChunkOfAnInvalidLine(t *testing.T) {
	shell := startDataShell(t)
	lines := make([]string, 1300)
	for index := range lines {
		lines[index] = formatRowLine(fmt.Sprintf("%c%04d", ' '+index%90, index), strings.Repeat("v", 10_000))
	}
	_, stderr := shell.runCommand(exitFailure, strings.Join(slices.Insert(slices.Clone(lines), 600, "invalid\n"), ""), "import")
	var importedCount int
	if _, err := fmt.Sscanf(stderr[strings.LastIndex(stderr, ";"):], "; only lines 1 to %d", &importedCount); err != nil || !strings.Contains(stderr, "line 601:") {
		t.Fatalf("stderr=%q, expected line 601 and the imported lines", stderr)
	}
	checkRows := func(expected []string) {
		t.Helper()
		exported, _ := shell.runCommand(exitSuccess, "", "export", "--unordered")
		if actual := slices.Sorted(strings.Lines(exported)); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			t.Errorf("the cluster has row_count=%d, expected the first %d lines", len(actual), len(expected))
		}
	}
	checkRows(lines[:importedCount])
	shell.checkOutput("import", strings.Join(lines, ""), exitSuccess, fmt.Sprintf("Imported 1300 rows (13.0 MB), of which %d were already present.\n", importedCount))
	checkRows(lines)
}

func TestImportReplacesAValueOnlyWithOverwrite(t *testing.T) {
	shell := startDataShell(t)
	shell.checkOutput("import", formatRowLine("a", "old")+formatRowLine("a", "old"), exitSuccess, "Imported 2 rows (0.0 MB), of which 1 were already present.\n")
	shell.checkError("import", "\n"+formatRowLine("a", "new"), exitConditionFailed, `line 2: key="a" already exists with another value`)
	shell.checkError("import --overwrite", formatRowLine("a", "1")+formatRowLine("a", "2"), exitConditionFailed, `line 2: key="a" has another value on line 1`)
	shell.checkOutput("get a", "", exitSuccess, "old\n")
	shell.runCommand(exitSuccess, formatRowLine("a", "new")+formatRowLine("b", "1"), "import", "--overwrite")
	shell.checkOutput("export", "", exitSuccess, formatRowLine("a", "new")+formatRowLine("b", "1"))
	// The two lines are in different chunks, so either may be written first.
	shell.checkError("import --overwrite", formatRowLine("a", "1")+strings.Repeat("\n", 5<<20)+formatRowLine("a", "2"), exitConditionFailed, "during the import")
}

func TestImportOverwritesValuesThatExceedOneRead(t *testing.T) {
	shell := startDataShell(t)
	var large, small strings.Builder
	for index := range parakvv1.MaxReadBytes/parakvv1.MaxValueBytes + 1 {
		large.WriteString(formatRowLine(fmt.Sprintf("%02d", index), strings.Repeat("v", parakvv1.MaxValueBytes)))
		small.WriteString(formatRowLine(fmt.Sprintf("%02d", index), "v"))
	}
	shell.runCommand(exitSuccess, large.String(), "import")
	shell.checkOutput("export", "", exitSuccess, large.String())
	shell.runCommand(exitSuccess, small.String(), "import", "--overwrite")
	shell.checkOutput("export", "", exitSuccess, small.String())
}

// An accepted line means the same to encoding/json, and survives an export.
func FuzzParseRowLine(f *testing.F) {
	for _, seed := range []string{`{"key":"61","value":""}`, `{"value":"\u00e9\n","key":"\ud83d\ude00","exists":true,"commit_timestamp":"1"}`, `{"key":"YQ==","value":"YQ=="}`, `{"key":`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		for _, encoding := range []byteEncoding{encodingText, encodingHex, encodingBase64} {
			parser := &rowLineParser{encoding: encoding}
			row, _, err := parser.parseLine(line, nil)
			if err != nil {
				continue
			}
			var reference struct{ Key, Value string }
			if err := json.Unmarshal(line, &reference); err != nil {
				t.Fatalf("line=%q was accepted, but encoding/json reports: %v", line, err)
			}
			key, keyErr := encoding.decodeBytes("key", reference.Key)
			value, valueErr := encoding.decodeBytes("value", reference.Value)
			if keyErr != nil || valueErr != nil || !bytes.Equal(row.Key, key) || !bytes.Equal(row.Value, value) {
				t.Fatalf("line=%q has row=%+v, expected key=%q value=%q", line, row, key, value)
			}
			exported, err := formatRowLines([]client.Row{{Key: key, Value: value}}, encoding)
			if exported = bytes.TrimSuffix(exported, []byte("\n")); err != nil || !utf8.Valid(exported) || bytes.ContainsFunc(exported, isUnprintable) {
				t.Fatalf("line=%q is exported as %q, error %v", line, exported, err)
			}
			if again, _, err := parser.parseLine(exported, nil); err != nil || !bytes.Equal(again.Key, key) || !bytes.Equal(again.Value, value) {
				t.Fatalf("exported line=%q has row=%+v, error %v", exported, again, err)
			}
		}
	})
}

func TestIncompleteImportSaysWhatAnotherRunReplaces(t *testing.T) {
	for overwrites, expected := range map[bool]string{false: "skips the rows that it wrote", true: "replaces what clients have written"} {
		for _, cause := range []error{client.ErrUnavailable, &bulk.ValueConflictError{}} {
			if message := describeImportError(cause, overwrites).Error(); !strings.Contains(message, expected) {
				t.Errorf("overwrites=%t has message=%q, expected %q", overwrites, message, expected)
			}
		}
	}
}
