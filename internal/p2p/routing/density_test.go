package routing

import "testing"

func TestSumWithoutCrowds(t *testing.T) {
	for name, testCase := range map[string]struct {
		cellCounts []int
		expected   int
	}{
		"no nodes":                 {[]int{0, 0, 0, 0, 0, 0, 0, 0}, 0},
		"a third of the IDs lost":  {[]int{0, 0, 3, 3, 7, 7, 9, 15}, 44},
		"half of the IDs lost":     {[]int{0, 0, 0, 0, 18, 20, 22, 24}, 84},
		"crowd":                    {[]int{20, 20, 20, 20, 20, 20, 20, 500}, 160},
		"crowd beside lost IDs":    {[]int{0, 0, 0, 0, 21, 21, 21, 500}, 72},
		"crowd in a mesh of three": {[]int{0, 0, 0, 0, 0, 1, 2, 500}, 3},
	} {
		if sum := sumWithoutCrowds(testCase.cellCounts, 0); sum != testCase.expected {
			t.Errorf("%s: the sum is %d, expected %d", name, sum, testCase.expected)
		}
	}
}
