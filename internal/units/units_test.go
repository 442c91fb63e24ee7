package units

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func checkParser[T comparable](t *testing.T, parse func(string) (T, error), expectedValues map[string]T, invalidTexts ...string) {
	t.Helper()
	for text, expected := range expectedValues {
		if actual, err := parse(text); err != nil || actual != expected {
			t.Errorf("%q: value %v, error %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range invalidTexts {
		if actual, err := parse(text); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%q: value %v, error %v, expected an error that quotes the text", text, actual, err)
		}
	}
}

func TestParseDuration(t *testing.T) {
	const millisecond = Duration(time.Millisecond)
	checkParser(t, ParseDuration,
		map[string]Duration{
			"80ms": 80 * millisecond, "80 MS": 80 * millisecond, "80\u00a0ms": 80 * millisecond,
			"0.2ms": millisecond / 5, "1m30s": 90_000 * millisecond, "0": 0,
		},
		"", "80", "-1s", "ms", "1,5s", "1 000ms", "1 .5s", "9999999h")
}

func TestParseRate(t *testing.T) {
	checkParser(t, ParseRate,
		map[string]Rate{
			"64kbit": 64_000, "2.3Gbit": 2_300_000_000, "100 mbit": 100 * Mbit, "100Mbps": 100 * Mbit, "1 GBIT/S": Gbit, "5bit": 5, "0": 0,
		},
		"", "100", "100M", "100MB/s", "100MBps", "-1bit", "1e3kbit", "1,000kbit", "1001Tbit")
}

func TestParseSize(t *testing.T) {
	checkParser(t, ParseSize,
		map[string]Size{"100MB": 100_000_000, "1.5 gb": 1_500_000_000, "7B": 7, "0": 0, "1000TB": MaxSize},
		"", "100", "100M", "100MiB", "100Mbit", "-1MB", "1001TB")
}

func TestParsePercent(t *testing.T) {
	checkParser(t, ParsePercent, map[string]Percent{"0.5%": 0.5, ".5 %": 0.5, "100%": 100, "0": 0}, "", "0.5", "0,5%", "101%", "-1%", "NaN%")
}

func TestRateRoundTripsExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rate := Rate(rapid.Int64Range(0, int64(MaxRate)).Draw(t, "rate"))
		if parsed, err := ParseRate(rate.String()); err != nil || parsed != rate {
			t.Fatalf("%q parsed as %d with error %v, expected %d", rate, parsed, err, rate)
		}
	})
}

func checkRoundTrip[T comparable](t *testing.T, parse func(string) (T, error), text string) {
	value, err := parse(text)
	if err != nil {
		return
	}
	if reparsed, err := parse(fmt.Sprint(value)); err != nil || reparsed != value {
		t.Errorf("%q: value %v parsed again as %v with error %v", text, value, reparsed, err)
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"80ms", "1.5us", "2.3 Gbit/s", "0.05%", "1.5GB"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		checkRoundTrip(t, ParseDuration, text)
		checkRoundTrip(t, ParseRate, text)
		checkRoundTrip(t, ParseSize, text)
		checkRoundTrip(t, ParsePercent, text)
	})
}
