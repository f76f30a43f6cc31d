package ledger

// ComputeReferences lets tests choose other boundaries than SplitPiece.
var ComputeReferences = List.computeReferences
