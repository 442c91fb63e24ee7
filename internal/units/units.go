// Package units parses and formats the quantities of the file formats: durations, rates, sizes and percentages.
//
// A quantity is a non-negative decimal number and a unit. Letter case and white
// space between the two are ignored. Formatting and parsing round-trip exactly.
package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Duration is a time.Duration whose text form is "80ms" or "30s".
type Duration time.Duration

// ParseDuration parses a non-negative duration such as "80ms", "1.5 s" or "1m30s".
func ParseDuration(text string) (Duration, error) {
	number, unit := splitQuantity(text)
	duration, err := time.ParseDuration(number + strings.ToLower(unit))
	if err != nil || number == "" || strings.IndexFunc(unit, unicode.IsLetter) > 0 {
		return 0, fmt.Errorf("invalid duration %q, expected a non-negative number and a unit, such as 80ms or 1.5s", text)
	}
	return Duration(duration), nil
}

// Duration returns d as a time.Duration.
func (d Duration) Duration() time.Duration { return time.Duration(d) }

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDuration(string(text))
	return err
}

// ToMilliseconds returns duration in milliseconds, without truncating it.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// Rate is a data rate in bit/s. Its text form is "64kbit" or "10Gbit".
type Rate int64

// Decimal multiples of one bit per second.
const (
	Bit  Rate = 1
	Kbit      = 1000 * Bit
	Mbit      = 1000 * Kbit
	Gbit      = 1000 * Mbit
	Tbit      = 1000 * Gbit

	// MaxRate is the highest rate that ParseRate accepts. A float64 represents every rate up to it exactly.
	MaxRate = 1000 * Tbit
)

var ratePrefixes = []struct {
	prefix string
	scale  Rate
}{{"T", Tbit}, {"G", Gbit}, {"M", Mbit}, {"k", Kbit}, {"", Bit}}

// ParseRate parses a rate such as "64kbit", "1.5 Gbit/s" or "100Mbps". It rejects
// "MB/s" and "MBps", which conventionally count bytes.
func ParseRate(text string) (Rate, error) {
	return parseScaled(text, "rate", "bit, kbit, Mbit or Gbit, such as 1.5Mbit", parseRateUnit, MaxRate)
}

// parseRateUnit returns the rate that unit denotes, or 0 if unit is invalid.
func parseRateUnit(unit string) Rate {
	for _, entry := range ratePrefixes {
		if len(unit) < len(entry.prefix) || !strings.EqualFold(unit[:len(entry.prefix)], entry.prefix) {
			continue
		}
		base := unit[len(entry.prefix):]
		switch strings.ToLower(base) {
		case "bit", "bits", "bit/s", "bits/s":
			return entry.scale
		case "bps", "b/s":
			if base[0] == 'b' {
				return entry.scale
			}
		}
	}
	return 0
}

// String returns r exactly, with the largest prefix that r reaches.
func (r Rate) String() string {
	for _, entry := range ratePrefixes {
		if r >= entry.scale {
			return formatNumber(float64(r)/float64(entry.scale)) + entry.prefix + "bit"
		}
	}
	return strconv.FormatInt(int64(r), 10) + "bit"
}

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRate(string(text))
	return err
}

// Percent is a percentage from 0 to 100. The text "0.5%" is Percent(0.5).
type Percent float64

// ParsePercent parses a percentage. The percent sign is required, except for 0,
// because "0.5" could mean 0.5% or 50%.
func ParsePercent(text string) (Percent, error) {
	number, unit := splitQuantity(text)
	value, err := strconv.ParseFloat(number, 64)
	hasValidUnit := unit == "%" || (unit == "" && value == 0)
	if err != nil || !hasValidUnit || value > 100 {
		return 0, fmt.Errorf("invalid percentage %q, expected a number from 0 to 100 and a percent sign, such as 0.5%%", text)
	}
	return Percent(value), nil
}

// Fraction returns p as a value from 0 to 1.
func (p Percent) Fraction() float64 { return float64(p) / 100 }

func (p Percent) String() string { return formatNumber(float64(p)) + "%" }

// MarshalText implements encoding.TextMarshaler.
func (p Percent) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Percent) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePercent(string(text))
	return err
}

// splitQuantity splits text after its leading digits and decimal points.
func splitQuantity(text string) (number, unit string) {
	text = strings.TrimSpace(text)
	rest := strings.TrimLeft(text, "0123456789.")
	return text[:len(text)-len(rest)], strings.TrimSpace(rest)
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// parseScaled parses a number and a unit, which only 0 may omit. parseUnit returns 0 for an invalid unit.
// quantityName and expectedUnits appear in errors.
func parseScaled[T Rate | Size](text, quantityName, expectedUnits string, parseUnit func(string) T, maximum T) (T, error) {
	number, unit := splitQuantity(text)
	value, err := strconv.ParseFloat(number, 64)
	if err == nil && value == 0 && unit == "" {
		return 0, nil
	}
	scale := parseUnit(unit)
	if err != nil || scale == 0 {
		return 0, fmt.Errorf("invalid %s %q, expected a non-negative number and %s", quantityName, text, expectedUnits)
	}
	value *= float64(scale)
	if value > float64(maximum) {
		return 0, fmt.Errorf("%s %q exceeds the maximum of %v", quantityName, text, maximum)
	}
	return T(math.Round(value)), nil
}
