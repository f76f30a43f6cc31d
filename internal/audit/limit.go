package audit

// lateWeight makes an adaptiveLimit settle where 1 in 9 operations is late, which is more than failed nodes cause.
const lateWeight = 8

// adaptiveLimit is a concurrency limit that doubles in each round trip, until the link or the CPU delays operations.
type adaptiveLimit struct {
	value, minimum, maximum int
}

func (l *adaptiveLimit) recordCompletion(isLate bool) {
	if isLate {
		l.value = max(l.value-lateWeight, l.minimum)
	} else {
		l.value = min(l.value+1, l.maximum)
	}
}
