package replication

// RecoverRecords indexes the records of damaged packs that the current state verifies, and logs them as changes.
func (a *Archive) RecoverRecords() { a.changes.addChanges(a.RepairPacks()...) }
