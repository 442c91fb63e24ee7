package family

import (
	"math"
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// sampler draws values from ranges. It rounds them to three digits, which keeps the files
// readable, and the same on machines whose floating-point functions differ in the last bit.
type sampler struct {
	random *rand.Rand
}

func (s sampler) drawBool(probability float64) bool { return s.random.Float64() < probability }

// drawInteger returns a uniform integer from low to high, both included.
func (s sampler) drawInteger(low, high int) int { return low + s.random.IntN(high-low+1) }

func (s sampler) drawUniform(low, high float64) float64 {
	return roundValue(low + (high-low)*s.random.Float64())
}

// drawLogUniform returns a value whose logarithm is uniform, as suits a quantity that spans orders of magnitude.
func (s sampler) drawLogUniform(low, high float64) float64 {
	return roundValue(low * math.Pow(high/low, s.random.Float64()))
}

func (s sampler) drawMilliseconds(low, high float64) time.Duration {
	return toDuration(s.drawLogUniform(low, high))
}

func (s sampler) drawSeconds(low, high float64) time.Duration {
	return toDuration(1000 * s.drawUniform(low, high))
}

func (s sampler) drawPercent(low, high float64) units.Percent {
	return units.Percent(s.drawLogUniform(low, high))
}

func (s sampler) drawMbit(low, high float64) units.Rate {
	return scaleRate(units.Mbit, s.drawLogUniform(low, high))
}

// drawWeighted returns an index of weights with a probability proportional to its weight.
func (s sampler) drawWeighted(weights []float64) int {
	remainder := s.random.Float64() * sumValues(weights)
	for index, weight := range weights {
		remainder -= weight
		if remainder < 0 {
			return index
		}
	}
	return len(weights) - 1
}

func drawElement[Element any](g *generator, elements ...Element) Element {
	return elements[g.random.IntN(len(elements))]
}

func sumValues(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return sum
}

// roundValue rounds value to three significant digits.
func roundValue(value float64) float64 {
	if value == 0 {
		return 0
	}
	exponent := int(math.Floor(math.Log10(math.Abs(value)))) - 2
	if exponent < 0 {
		return math.Round(value*math.Pow10(-exponent)) / math.Pow10(-exponent)
	}
	return math.Round(value/math.Pow10(exponent)) * math.Pow10(exponent)
}

func toDuration(milliseconds float64) time.Duration {
	return time.Duration(math.Round(milliseconds*1000)) * time.Microsecond
}

func scaleRate(rate units.Rate, factor float64) units.Rate {
	return units.Rate(roundValue(float64(rate) * factor))
}
