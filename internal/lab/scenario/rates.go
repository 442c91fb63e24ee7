package scenario

import (
	"fmt"
	"math"
	"reflect"

	"pathmesh.example/pathmesh/internal/units"
)

// ScaleRates returns s with every capacity and flow rate multiplied by factor, which preserves
// the flows' utilization of each link. The result's Source has the scaled rates.
func (s *Scenario) ScaleRates(factor float64) (*Scenario, error) {
	if isInRange := factor > 0 && factor <= 1; !isInRange {
		return nil, fmt.Errorf("rate scale %v is out of range, expected more than 0 and at most 1", factor)
	}
	scaled, err := Parse(s.Name, s.Source(), Options{Scale: s.Scale}) // a deep copy of the file
	if err != nil {
		return nil, err
	}
	scaleRates(reflect.ValueOf(scaled.file), factor)
	return expandFile(scaled.file, s.Scale)
}

// scaleRates multiplies each positive units.Rate under value. It uses reflection so that it cannot miss a field.
func scaleRates(value reflect.Value, factor float64) {
	switch value.Kind() {
	case reflect.Pointer:
		scaleRates(value.Elem(), factor)
	case reflect.Slice:
		for index := range value.Len() {
			scaleRates(value.Index(index), factor)
		}
	case reflect.Struct:
		for index := range value.NumField() {
			scaleRates(value.Field(index), factor)
		}
	case reflect.Int64:
		if value.Type() == reflect.TypeFor[units.Rate]() && value.Int() > 0 {
			value.SetInt(max(int64(math.Round(float64(value.Int())*factor)), int64(units.Bit)))
		}
	}
}
