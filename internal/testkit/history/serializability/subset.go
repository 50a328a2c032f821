package serializability

import "fmt"

// maxSubsetSize bounds the exact search for the increments in a sum, which takes about 2^(maxSubsetSize/2) steps.
const maxSubsetSize = 20

// sumRange describes a set of deltas by the lowest and the highest sum of a subset.
type sumRange struct {
	count           int
	lowest, highest int64
}

// addDelta adds a delta with a sign of 1, and removes one with -1.
func (r sumRange) addDelta(delta int64, sign int) sumRange {
	return sumRange{r.count + sign, r.lowest + int64(sign)*min(delta, 0), r.highest + int64(sign)*max(delta, 0)}
}

func (r sumRange) String() string {
	return fmt.Sprintf("%d concurrent increments, which add %d to %d", r.count, r.lowest, r.highest)
}

// subsetSolution has a bit for each delta that is in all subsets with the expected sum, or in none.
type subsetSolution struct {
	exists                bool
	alwaysMask, neverMask uint32
}

func (s subsetSolution) mergeWith(other subsetSolution) subsetSolution {
	if !s.exists {
		return other
	}
	return subsetSolution{true, s.alwaysMask & other.alwaysMask, s.neverMask & other.neverMask}
}

// solveSum calls listDeltas only if the deltas of candidates are few enough. Otherwise the solution has no bits.
func (c *checker) solveSum(sum int64, candidates sumRange, listDeltas func() []int64) subsetSolution {
	if candidates.count > maxSubsetSize {
		c.UnsolvedCount++
		return subsetSolution{exists: candidates.lowest <= sum && sum <= candidates.highest}
	}
	c.SolvedCount++
	return c.solver.findSubsets(listDeltas(), sum)
}

// subsetSolver holds the reusable memory of a meet-in-the-middle search.
type subsetSolver struct {
	sums []int64
	// solutionsBySum covers the first half of the deltas.
	solutionsBySum map[int64]subsetSolution
}

// listSums returns the sum of each subset, indexed by its mask. It is valid until the next call.
func (s *subsetSolver) listSums(deltas []int64) []int64 {
	s.sums = append(s.sums[:0], 0)
	for _, delta := range deltas {
		for _, sum := range s.sums {
			s.sums = append(s.sums, sum+delta)
		}
	}
	return s.sums
}

func (s *subsetSolver) findSubsets(deltas []int64, expectedSum int64) (solution subsetSolution) {
	if s.solutionsBySum == nil {
		s.solutionsBySum = map[int64]subsetSolution{}
	}
	clear(s.solutionsBySum)
	firstCount := len(deltas) / 2
	firstMask, allMask := uint32(1)<<firstCount-1, uint32(1)<<len(deltas)-1
	for mask, sum := range s.listSums(deltas[:firstCount]) {
		s.solutionsBySum[sum] = s.solutionsBySum[sum].mergeWith(subsetSolution{true, uint32(mask), firstMask &^ uint32(mask)})
	}
	for mask, sum := range s.listSums(deltas[firstCount:]) {
		if first := s.solutionsBySum[expectedSum-sum]; first.exists {
			secondMask := uint32(mask) << firstCount
			solution = solution.mergeWith(subsetSolution{true, first.alwaysMask | secondMask, first.neverMask | allMask&^firstMask&^secondMask})
		}
	}
	return solution
}
