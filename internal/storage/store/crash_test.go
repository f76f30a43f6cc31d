package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
)

const absentValue = "absent"

// allowedValues lists, for each stored item, the values that it may have.
type allowedValues map[string][]string

// recordWrite notes a write: a successful one is final, a failed one is optional.
func (a allowedValues) recordWrite(item, value string, err error) {
	if err == nil {
		a[item] = nil
	}
	a[item] = append(a[item], value)
}

func describeData(data []byte, tag uint64, err error) string {
	if errors.Is(err, ErrNotFound) {
		return absentValue
	}
	return fmt.Sprintf("length %d, tag %d, checksum %x, error %v", len(data), tag, computeChecksum(data), err)
}

const workloadRecordCount = 7

func getItemName(record Record) string { return fmt.Sprintf("record %x", record.ID[:4]) }

// runWorkload performs every kind of write on a nearly full store of MinCap bytes,
// continues after errors, and returns the states that are valid afterwards.
func runWorkload(f *fixture) allowedValues {
	allowed := allowedValues{"state": {absentValue}, "radius": {fmt.Sprint(uint64(math.MaxUint64))}}
	for number := range workloadRecordCount {
		allowed[getItemName(makeRecord(number, 0))] = []string{absentValue}
	}
	if f.reopenStore() != nil {
		return allowed
	}
	allowed.recordWrite("node ID", fmt.Sprint(f.NodeID()), nil)
	putRecords := func(records ...Record) {
		for i, err := range f.Put(records) {
			allowed.recordWrite(getItemName(records[i]), describeData(records[i].Data, records[i].Tag, nil), err)
		}
	}
	writeState := func(size int) {
		data := makeRecord(0, size).Data
		allowed.recordWrite("state", describeData(data, 0, nil), f.WriteMetadata("state", data))
	}
	removeRecord := func(record Record, err error) {
		if err == nil { // A removal is not durable on return.
			allowed[getItemName(record)] = append(allowed[getItemName(record)], absentValue)
		}
	}
	evicted, discarded := makeRecord(0, 900_000), makeRecord(1, 600)
	writeState(300_000)
	// A pack is created and refilled, one record outgrows it, and it is emptied.
	refilled, outgrown := makeRecord(5, 800), makeRecord(6, unpackedSize)
	putRecords(makeRecord(6, 700))
	putRecords(refilled, outgrown)
	for range 2 { // Retry after an injected error, because the later records need this space.
		removeRecord(outgrown, f.Discard(outgrown.ID))
	}
	removeRecord(refilled, f.Discard(refilled.ID))
	putRecords(evicted, discarded, makeRecord(2, 5000))
	putRecords(makeRecord(2, 9000), makeRecord(3, 0))
	allowed.recordWrite("radius", "0", f.SetRadius(0))
	removeRecord(evicted, f.Evict(evicted.ID))
	allowed.recordWrite("radius", fmt.Sprint(uint64(math.MaxUint64-1)), f.SetRadius(math.MaxUint64-1))
	putRecords(makeRecord(4, 900_000))
	writeState(330_000)
	removeRecord(discarded, f.Discard(discarded.ID))
	return allowed
}

func readValues(f *fixture) allowedValues {
	state, err := f.ReadMetadata("state")
	values := allowedValues{
		"state": {describeData(state, 0, err)}, "radius": {fmt.Sprint(f.Radius())}, "node ID": {fmt.Sprint(f.NodeID())},
	}
	for number := range workloadRecordCount {
		record := makeRecord(number, 0)
		entry, _ := f.Find(record.ID.Position())
		data, err := f.Get(record.ID)
		values.recordWrite(getItemName(record), describeData(data, entry.Tag, err), nil)
	}
	return values
}

func requireValues(t *testing.T, f *fixture, allowed allowedValues) {
	t.Helper()
	actual := readValues(f)
	for item, values := range allowed {
		if !slices.Contains(values, actual[item][0]) {
			t.Fatalf("%s is %q, expected one of %q", item, actual[item][0], values)
		}
	}
	requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, 0)
}

// requireRecovery restarts the store, after a power loss unless keepEntry is nil.
func requireRecovery(t *testing.T, f *fixture, allowed allowedValues, keepEntry func() bool) {
	t.Helper()
	f.killProcess()
	if keepEntry != nil {
		requireSuccess(t, f.faults.simulatePowerLoss(keepEntry))
	}
	f.checkCap(t)
	requireSuccess(t, f.reopenStore())
	requireValues(t, f, allowed)
	f.requireExactUsage(t)
}

// injectAtEveryStep runs the workload once for each of its file system operations,
// with that operation failing; with isPermanent, all later operations fail too.
func injectAtEveryStep(t *testing.T, injected error, isPermanent bool, verify func(*testing.T, *fixture, allowedValues)) {
	t.Parallel()
	directory := t.TempDir()
	for failingStep, stepCount := 1, 1; failingStep <= stepCount+1 && !t.Failed(); failingStep++ {
		t.Run(fmt.Sprint("step ", failingStep), func(t *testing.T) {
			f := newFixture(directory, MinCap)
			defer os.RemoveAll(f.options.Directory)
			defer f.closeStore()
			stepCount = 0
			previousOperation := ""
			f.faults.injectError = func(operation, _ string) error {
				if operation != "stat" || previousOperation != "stat" { // A scan is one step.
					stepCount++
				}
				previousOperation = operation
				if operation == "close" {
					f.checkCap(t)
				}
				if stepCount == failingStep || isPermanent && stepCount > failingStep {
					return injected
				}
				return nil
			}
			verify(t, f, runWorkload(f))
			requireSuccess(t, f.SetRadius(math.MaxUint64), f.WriteMetadata("peers", nil), f.putRecord(makeRecord(9, 600)))
		})
	}
}

func dropEveryEntry() bool { return false }

func TestPowerLossAtEveryStep(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, keepEntry := range map[string]func() bool{
		"entries dropped": dropEveryEntry,
		"entries kept":    func() bool { return true },
		"entries mixed":   func() bool { return random.IntN(2) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			injectAtEveryStep(t, errKilled, true, func(t *testing.T, f *fixture, allowed allowedValues) {
				requireRecovery(t, f, allowed, keepEntry)
			})
		})
	}
}

func TestStateVisibleAfterKillSurvivesPowerLoss(t *testing.T) {
	injectAtEveryStep(t, errKilled, true, func(t *testing.T, f *fixture, allowed allowedValues) {
		requireRecovery(t, f, allowed, nil)
		requireRecovery(t, f, readValues(f), dropEveryEntry)
	})
}

func TestErrorAtEveryStep(t *testing.T) {
	for _, injected := range []error{syscall.ENOSPC, syscall.EIO} {
		t.Run(injected.Error(), func(t *testing.T) {
			injectAtEveryStep(t, injected, false, func(t *testing.T, f *fixture, allowed allowedValues) {
				f.faults.injectError = injectNoError
				var indexed []Entry
				if f.Store != nil {
					requireValues(t, f, allowed)
					requireEqual(t, "UsedBytes >= real size", f.GetUsage().UsedBytes >= measureDirectory(f.directory, 1), true)
					indexed = f.List()
				}
				requireRecovery(t, f, allowed, dropEveryEntry)
				for _, entry := range indexed {
					requireEqual(t, "presence of an indexed record after power loss", f.Has(entry.ID), true)
				}
			})
		})
	}
}

func TestRemovalIsDurableBeforeItsSpaceIsReused(t *testing.T) {
	f := openFixture(t, 4_000_000)
	removed := makeRecord(0, 2_500_000)
	requireSuccess(t, f.putRecord(removed), f.Discard(removed.ID))
	f.faults.failOperation("create", errKilled)
	requireError(t, f.putRecord(makeRecord(1, 2_500_000)), errKilled)
	requireRecovery(t, f, allowedValues{getItemName(removed): {absentValue}}, dropEveryEntry)
}

func TestUndeletableTemporaryFilesCountAgainstCap(t *testing.T) {
	f := openFixture(t, MinCap)
	f.faults.injectError = func(operation, _ string) error {
		if operation == "rename" || operation == "remove" {
			return syscall.EIO
		}
		return nil
	}
	for number := range 20 {
		results := []error{f.putRecord(makeRecord(number, 200_000)), f.WriteMetadata("state", make([]byte, 300_000)), f.SetRadius(1)}
		requireEqual(t, "any success", slices.Contains(results, nil), false)
		f.checkCap(t)
	}
	requireRecovery(t, f, allowedValues{"state": {absentValue}}, nil)
}
