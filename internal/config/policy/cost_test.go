package policy

import (
	"math"
	"strings"
	"testing"
)

var testMetrics = Metrics{
	LatencyMs: 40, LatencyStddevMs: 3, LatencyMaxMs: 55, JitterMs: 7,
	LossPercent: 0.5, LossStddevPercent: 0.25, RelayCount: 1, MeteredCount: 2,
}

func compilePolicy(tb testing.TB, spec Spec) *Policy {
	tb.Helper()
	spec.Name = "test"
	compiled, err := Compile(2, spec)
	if err != nil {
		tb.Fatal(err)
	}
	return compiled
}

func TestCostEvaluatesExpressions(t *testing.T) {
	for expression, expected := range map[string]float64{
		"": 40 + 6 + 25 + 400,
		"latency_max_ms - jitter_ms * 2 + loss_stddev_percent / 0.5": 41.5,
		"2 * (Latency_MS + 1) - -relay_count":                        83,
		"latency_ms * loss_percent + 80 / latency_ms":                22,
		"jitter_ms ^ 2 + 2 ** 3 + latency_ms % 7":                    62,
		"min(latency_ms, 50, jitter_ms) + max(1, 2) + abs(-3)":       12,
		"latency_ms >= 40 && !(jitter_ms != 7) ? 1 : 2":              1,
		"latency_ms > 40 or jitter_ms < 7 ? 1 : 2":                   2,
		"relay_count == 0 ? 1 : latency_ms <= 40 ? 2 : 3":            2,
		"1 / (relay_count - 1)":                                      MaxCost,
		"-1 / (relay_count - 1)":                                     MaxCost,
		"(-latency_ms) ^ 0.5":                                        MaxCost,
		"min(latency_ms / (relay_count - 1), 5)":                     MaxCost,
		"min((relay_count - 1) ^ -1, 5)":                             MaxCost,
		"0 / (relay_count - 1) > 1 ? 100 : 0":                        MaxCost,
		"relay_count > 1 && 1 / (relay_count - 1) > 1 ? 100 : 7":     7,
		"relay_count == 1 || 1 / (relay_count - 1) > 1 ? 7 : 100":    7,
		"-1e100": -MaxCost,
	} {
		if actual := compilePolicy(t, Spec{Cost: expression}).Cost(&testMetrics); actual != expected {
			t.Errorf("%q: cost %v, expected %v", expression, actual, expected)
		}
	}
}

func TestCompileCostRejectsInvalidExpressions(t *testing.T) {
	nestedChains := strings.Repeat("(1<", 100) + "1" + strings.Repeat("<1)", 100)
	for expression, expected := range map[string]string{
		"latency":                       `unknown variable "latency"`,
		"latency_ms +":                  "syntax error at column",
		"latency_ms > 1":                "is a condition, expected a number",
		"relay_count ? 1 : 2":           "is a number, expected a condition",
		"latency_ms / (2 - 2)":          "division by zero",
		"abs(1, 2)":                     "unsupported call of abs",
		"min(1)":                        "unsupported call of min",
		"ceil(latency_ms)":              "unsupported call of ceil",
		"sqrt(latency_ms)":              "unsupported syntax",
		"'text'":                        "unsupported syntax",
		"1..1000000000":                 "unsupported operator",
		nestedChains:                    "chained comparison",
		strings.Repeat("1+", 600) + "1": "exceeds the maximum",
	} {
		if _, err := compileCost(expression); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: error %v, expected %q", expression, err, expected)
		}
	}
}

const nonlinearCost = "max(latency_ms, 20) + (loss_percent > 1 ? 500 : 50 * loss_percent) + jitter_ms * relay_count"

func TestCostDoesNotAllocate(t *testing.T) {
	compiled := compilePolicy(t, Spec{Cost: nonlinearCost})
	if count := testing.AllocsPerRun(10, func() { compiled.Cost(&Metrics{LatencyMs: 1}) }); count != 0 {
		t.Errorf("%v allocations, expected 0", count)
	}
}

func FuzzCost(f *testing.F) {
	f.Add(DefaultCost, 1.0)
	f.Add(nonlinearCost, math.Inf(1))
	f.Fuzz(func(t *testing.T, expression string, latency float64) {
		compiled, err := Compile(2, Spec{Name: "test", Cost: expression})
		if err != nil {
			return
		}
		if cost := compiled.Cost(&Metrics{LatencyMs: latency}); math.IsNaN(cost) || math.Abs(cost) > MaxCost {
			t.Errorf("cost %v, expected a value within ±%v", cost, MaxCost)
		}
		if decoded, err := Decode(compiled.Encode()); err != nil || decoded.digest != compiled.digest {
			t.Errorf("%q changed in encoding, error %v", expression, err)
		}
	})
}

func BenchmarkCost(b *testing.B) {
	for name, expression := range map[string]string{"default": DefaultCost, "nonlinear": nonlinearCost} {
		compiled := compilePolicy(b, Spec{Cost: expression})
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				compiled.Cost(&testMetrics)
			}
		})
	}
}
