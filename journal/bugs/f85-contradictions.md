# F85: the documents contradicted each other

**Found by:** An independent, model-run comparison of the documents with each other and with the code.

**Symptom and cause.** Ten facts stood in two pages each, and a later change had updated only one: the length of a ban, what a node sends once its monthly upload is spent, `from_size`, "saved", recovery from overload, exit code 3, `Finalized`, conflicting final blocks, downgrades, and the repair traffic at launch. The changelog omitted a change of package `commitment`.

**Fix.** Each pair now says what the code does, and the changelog has that upgrade step. No test checks prose.

**Cost.** None.
