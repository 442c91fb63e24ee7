package yamlfile

import (
	"encoding"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
)

var booleans = map[string]bool{
	"true": true, "yes": true, "y": true, "on": true, "1": true, "false": false, "no": false, "n": false, "off": false, "0": false,
}

// ParseScalar stores text in the addressable target by the rules for a single value in a file.
func ParseScalar(text string, target reflect.Value) error {
	trimmed := strings.TrimSpace(text)
	if unmarshaler, ok := target.Addr().Interface().(encoding.TextUnmarshaler); ok {
		err := unmarshaler.UnmarshalText([]byte(trimmed))
		if _, isEndpoint := unmarshaler.(*netip.AddrPort); isEndpoint && err != nil {
			return fmt.Errorf("invalid value %q, expected an address and a port, such as 192.0.2.1:7470 or [2001:db8::1]:7470", text)
		}
		return err
	}
	switch {
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		value, ok := booleans[strings.ToLower(trimmed)]
		if !ok {
			return fmt.Errorf("invalid value %q, expected true or false", text)
		}
		target.SetBool(value)
	case target.CanInt():
		value, err := strconv.ParseInt(trimmed, 10, target.Type().Bits())
		if err != nil {
			return fmt.Errorf("invalid value %q, expected an integer", text)
		}
		target.SetInt(value)
	case target.CanUint():
		value, err := strconv.ParseUint(trimmed, 10, target.Type().Bits())
		if err != nil {
			return fmt.Errorf("invalid value %q, expected a non-negative %d-bit integer", text, target.Type().Bits())
		}
		target.SetUint(value)
	case target.CanFloat():
		value, err := strconv.ParseFloat(trimmed, target.Type().Bits())
		if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
			return fmt.Errorf("invalid value %q, expected a number such as 1.5", text)
		}
		target.SetFloat(value)
	default:
		return fmt.Errorf("cannot decode into Go type %v", target.Type())
	}
	return nil
}
