package units

import (
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func createFlags() map[string]pflag.Value {
	return map[string]pflag.Value{
		"size": new(Size), "rate": new(Rate), "blocks": new(BlockRange),
		"sizes": SizeRange{Min: new(int64), Max: new(int64)},
	}
}

var validValues = []struct{ flag, text, expected string }{
	{"size", "100MB", "100MB"},
	{"size", " 1.5 gb\r\n", "1500MB"},
	{"size", "1\u00a0GiB", "1073741824B"},
	{"size", "4096", "4096B"},
	{"size", "0", "0B"},
	{"sizes", "100MB-500MB", "100MB-500MB"},
	{"sizes", "100 mb – 1 GB", "100MB-1GB"},
	{"sizes", "20MB", "20MB-20MB"},
	{"rate", "20Mbit", "20Mbit"},
	{"rate", "20 MBIT/S", "20Mbit"},
	{"rate", "20 mbps", "20Mbit"},
	{"rate", "2.5MB/s", "20Mbit"},
	{"rate", "1MB", "8Mbit"},
	{"rate", "0", "none"},
	{"rate", "None", "none"},
	{"blocks", "0-8191", "0-8191"},
	{"blocks", " 010 - 0X20 ", "10-32"},
	{"blocks", "7", "7-7"},
	{"blocks", "7-", "7-"},
}

func TestValidValues(t *testing.T) {
	for _, test := range validValues {
		flag := createFlags()[test.flag]
		if err := flag.Set(test.text); err != nil || flag.String() != test.expected {
			t.Errorf("%s %q: got %s, %v; expected %s", test.flag, test.text, flag, err, test.expected)
		}
	}
}

func TestRateIsBytesPerSecond(t *testing.T) {
	if rate, err := ParseRate("20Mbit"); err != nil || rate != 2_500_000 {
		t.Errorf("got %d, %v; expected 2500000", rate, err)
	}
}

func TestErrorNamesInvalidValue(t *testing.T) {
	for name, texts := range map[string][]string{
		"size":   {"", "MB", "-1MB", "1,5GB", "1,000MB", "10 apples", "10EB", "1e3", "NaN", "20Mbit"},
		"sizes":  {"", "100-500MB", "500MB-100MB", "1MB-", "-1MB", "1MB-2MB-3MB"},
		"rate":   {"", "20", "20mb", "20M", "1bit", "2,5Mbit", "-1Mbit", "8EB/s", "1MBbit"},
		"blocks": {"", "-5", "5-4", "1,000-2,000", "1.5-2", "1-2-3", "18446744073709551616"},
	} {
		for _, text := range texts {
			if err := createFlags()[name].Set(text); err == nil || !strings.Contains(err.Error(), strconv.Quote(text)) {
				t.Errorf("%s %q: got error %v, expected one that names the value", name, text, err)
			}
		}
	}
}

func FuzzStringIsLossless(f *testing.F) {
	for _, test := range validValues {
		f.Add(test.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for name, flag := range createFlags() {
			if flag.Set(text) != nil {
				continue
			}
			formatted := flag.String()
			if err := flag.Set(formatted); err != nil || flag.String() != formatted {
				t.Errorf("%s %q: %q parsed as %s, %v", name, text, formatted, flag, err)
			}
		}
	})
}
