package cli

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

func TestParseBatchReadsEveryOperationInEveryFileFormat(t *testing.T) {
	const clean = `{"type":"put","key":"é","value":""}
{"type":"put_if_absent","key":"é","value":"v"}
{"type":"delete","key":"é"}
{"type":"add","key":"é","delta":9223372036854775807,"minimum":-5,"create_if_absent":true}
{"type":"add","key":"é","delta":-1,"allow_negative":true}
{"type":"check_value","key":"é","value":"v"}
{"type":"check_exists","key":"é"}
{"type":"check_absent","key":"é"}
`
	key, value := []byte("é"), []byte("v")
	expected := []client.Operation{
		client.Put(key, []byte{}), client.PutIfAbsent(key, value), client.Delete(key),
		client.Add(key, math.MaxInt64).WithMinimum(-5).CreateIfAbsent(), client.Add(key, -1).AllowNegative(),
		client.CheckValue(key, value), client.CheckExists(key), client.CheckAbsent(key),
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	for name, input := range map[string]string{
		"clean":            clean,
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"byte order mark":  "\ufeff" + clean,
		"blank lines":      "\n" + strings.ReplaceAll(clean, "\n", " \n\t\n"),
		"no final newline": strings.TrimSpace(clean),
		"UTF-16":           utf16,
	} {
		list, err := parseBatch(strings.NewReader(input), encodingText)
		if err != nil || !reflect.DeepEqual(list.operations, expected) {
			t.Errorf("%s: operations=%v error=%v, expected %v", name, list.operations, err, expected)
		}
		if name == "blank lines" && !slices.Equal(list.lines, []int{2, 4, 6, 8, 10, 12, 14, 16}) {
			t.Errorf("%s: lines=%v, expected the even numbers", name, list.lines)
		}
	}
}

func TestParseBatchNamesTheInvalidLine(t *testing.T) {
	const validLine = `{"type":"delete","key":"k"}` + "\n"
	for line, expected := range map[string]string{
		`put k secret`: "line 3: expected one JSON object per line",
		`{"type":"put","key":"k","value":"secret"`:                   "line 3: expected one JSON object per line",
		`{"type":"delete","key":"k"},`:                               "line 3: expected one JSON object per line, ended by LF or CRLF: more text follows at byte 28",
		`{"type":"set","key":"k"}`:                                   `line 3: type="set", expected put,`,
		`{"type":"put","key":"k"}`:                                   `line 3: type="put" needs the field "value"`,
		`{"type":"add","key":"k"}`:                                   `line 3: type="add" needs the field "delta"`,
		`{"type":"add","key":"k","delta":1.5}`:                       `line 3: field "delta" must have type int64`,
		`{"type":"put","key":"k","value":5}`:                         `line 3: field "value" must have type string`,
		`{"type":"add","key":"k","delta":-1,"minimun":5}`:            `unknown field "minimun"`,
		`{"type":"delete","key":"k","value":"secret"}`:               "line 3: operation 1: value is set",
		`{"type":"delete"}`:                                          "line 3: key is empty",
		`{"type":"put","key":"k","value":"` + "\xe9\"}":              "line 3: the text is not UTF-8",
		`{"type":"put","key":"k\ud800","value":"secret"}`:            "line 3: the JSON is invalid at byte 23",
		`{"type":"put","key":"k","value":"\ud800secret"}`:            "line 3: the JSON is invalid at byte 34",
		`{"type":"delete","key":"k","key":"other"}`:                  "line 3: the JSON is invalid at byte 28: duplicate",
		`{"type":"delete","KEY":"k"}`:                                `line 3: unknown field "KEY"`,
		`{"type":"add","key":"k","delta":1,"value":"5"}`:             `type="add" takes no field "value"`,
		`{"type":"add","key":"k","delta":1,"wide_delta":"1"}`:        `field "wide_delta" needs type="add" without`,
		`{"type":"put","key":"k","value":"1","wide_delta":"1"}`:      `field "wide_delta" needs type="add"`,
		`{"type":"add","key":"k","wide_delta":"secret"}`:             `field "wide_delta" must be canonical decimal text`,
		`{"type":"add","key":"k","wide_delta":1}`:                    `field "wide_delta" must have type string`,
		`{"type":"add","key":"k","wide_maximum":"1"}`:                `needs the field "delta"`,
		`{"type":"add","key":"k","delta":1,"minimum":2,"maximum":1}`: "minimum is above maximum",
		`["secret"]`: "line 3: expected one JSON object per line",
		strings.Repeat(validLine, parakvv1.MaxWriteCount): "line 10002: write_count=10001 exceeds",
		strings.Repeat("x", maxBatchLineBytes+1):          "line 3 exceeds max_line_bytes",
	} {
		_, err := parseBatch(strings.NewReader(validLine+"\n"+line), encodingText)
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("line %.60q: error=%v, expected it to contain %q and no value", line, err, expected)
		}
	}
	if _, err := parseBatch(strings.NewReader("\ufeff\r\n"), encodingText); err == nil {
		t.Error("an input without operations was accepted")
	}
}
