package prefetch

import "testing"

func TestPrefetchAcceptsEveryValueAndAllocatesNothing(t *testing.T) {
	values := make([][100]byte, 10)
	var boxed, number any = &values[0], 1
	allocationCount := testing.AllocsPerRun(10, func() {
		Value(&values[9])
		Value(&struct{}{})
		Value[int](nil)
		Slice(values)
		Slice(values[10:])
		for _, value := range [...]any{boxed, number, nil, (*int)(nil)} {
			Interface(value)
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected none", allocationCount)
	}
}
