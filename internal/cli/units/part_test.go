package units

import (
	"math"
	"testing"
)

func FuzzPart(f *testing.F) {
	for _, text := range []string{"0/1", "2-3/7", "6/7", "7/7", "1-/7", "0/0", "3", "/", "-1/4", "3-2/4"} {
		f.Add(text, uint64(math.MaxUint64))
	}
	f.Fuzz(func(t *testing.T, text string, position uint64) {
		var part, reparsed Part
		if part.Set(text) != nil {
			if !part.Contains(position) {
				t.Errorf("the invalid %q changed the zero value to %+v", text, part)
			}
			return
		}
		if err := reparsed.Set(part.String()); err != nil || reparsed != part || part.First > part.Last || part.Last >= part.Count {
			t.Fatalf("%q gives %+v, and then %+v with error %v", text, part, reparsed, err)
		}
		isBefore := part.First > 0 && Part{0, part.First - 1, part.Count}.Contains(position)
		isAfter := Part{part.Last + 1, part.Count - 1, part.Count}.Contains(position)
		if part.Contains(position) == (isBefore || isAfter) {
			t.Errorf("position %d is not in exactly one of %v and the other parts", position, part)
		}
	})
}
