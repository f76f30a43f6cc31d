package retry

import (
	"testing"
	"time"
)

func countTokens(budget *Budget, fetchCount int) (count int) {
	for range fetchCount {
		allowance := Allowance{Budget: budget}
		for range 100 {
			count += allowance.TakeTokens(1, 4)
		}
	}
	return count
}

func TestOnlySuccessesRefillTheBudget(t *testing.T) {
	var budget Budget
	for _, step := range []struct{ successCount, fetchCount, expected int }{
		{0, 1, MaxFetchTokens}, {0, 1000, budgetCapacity - MaxFetchTokens}, {0, 1, 0}, {3, 1000, 3 * successTokens}, {1000, 1000, budgetCapacity},
	} {
		for range step.successCount {
			budget.RecordSuccess()
		}
		if count := countTokens(&budget, step.fetchCount); count != step.expected {
			t.Fatalf("%+v: the fetches got %d tokens", step, count)
		}
	}
}

func TestTokensBelowTheMinimumAreKept(t *testing.T) {
	allowance := Allowance{Budget: new(Budget)}
	if count := allowance.TakeTokens(MaxFetchTokens+1, 100); count != 0 {
		t.Fatalf("got %d tokens, expected 0", count)
	}
	allowance.AddTokens(1)
	if count := allowance.TakeTokens(MaxFetchTokens+1, 100); count != MaxFetchTokens+1 {
		t.Fatalf("got %d tokens, expected %d", count, MaxFetchTokens+1)
	}
}

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	const replyTimeout = 100 * time.Millisecond
	var allowance Allowance
	for index := range 12 {
		limit := min(replyTimeout<<(index+1), maxBackoff)
		if pause := allowance.StartBackoff(replyTimeout); pause < limit/2 || pause > limit {
			t.Errorf("pause %d is %v, expected %v to %v", index, pause, limit/2, limit)
		}
	}
}

func TestSearchesOfOneAccountShareItsLimit(t *testing.T) {
	var budget Budget
	var account Account
	count := 0
	for range 5 {
		allowance := Allowance{Budget: &budget, Account: &account}
		count += allowance.TakeTokens(1, MaxFetchTokens)
	}
	if count != maxAccountTokens {
		t.Errorf("5 searches got %d tokens, expected %d", count, maxAccountTokens)
	}
}
