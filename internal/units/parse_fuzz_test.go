package units_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/units"
)

func FuzzSizeText(f *testing.F) {
	f.Add("100MB")
	f.Fuzz(func(t *testing.T, text string) {
		size, err := units.ParseSize(text)
		if err != nil {
			return
		}
		again, err := units.ParseSize(size.String())
		if err != nil || again != size {
			t.Errorf("%q is %d bytes, but its text %q is %d, error %v", text, size, size.String(), again, err)
		}
	})
}
