package bench

import (
	"math"
	"math/rand/v2"
)

// zipf draws ranks in [0, count), rank r with a probability proportional to
// (r+1)^-zipfExponent. It uses rejection-inversion (Hörmann and Derflinger, 1996),
// which is exact and needs no table. rand.Zipf requires an exponent above 1.
type zipf struct {
	count, low, width, squeeze float64
}

func integrateDensity(x float64) float64 {
	return math.Expm1((1-zipfExponent)*math.Log(x)) / (1 - zipfExponent)
}

func invertIntegral(y float64) float64 {
	return math.Exp(math.Log(1+y*(1-zipfExponent)) / (1 - zipfExponent))
}

func newZipf(count uint64) zipf {
	low := integrateDensity(1.5) - 1
	return zipf{
		count:   float64(count),
		low:     low,
		width:   integrateDensity(float64(count)+0.5) - low,
		squeeze: 2 - invertIntegral(integrateDensity(2.5)-math.Pow(2, -zipfExponent)),
	}
}

func (z *zipf) drawRank(random *rand.Rand) uint32 {
	for {
		y := z.low + random.Float64()*z.width
		x := invertIntegral(y)
		k := min(max(math.Floor(x+0.5), 1), z.count)
		if k-x <= z.squeeze || y >= integrateDensity(k+0.5)-math.Pow(k, -zipfExponent) {
			return uint32(k) - 1
		}
	}
}
