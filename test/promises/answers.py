"""Compares what clients got with the source."""

import collections

PIECE_PARTS = {"header": [], "body": ["body"], "receipts": ["receipts"], "block": ["body", "receipts"]}
MAX_ABSENCE_SECONDS = 120
FRESHNESS_SECONDS = 46
PENDING_SECONDS = 60
MAX_HEAD_GAP = 64
ABSENCES = ("not_found", "not_yet_available")


def get_requested_block(ledger, request):
    """Returns the block of a request at its time, or None for "latest" and unknown hashes."""
    if request["operation"] == "find":
        return next(iter(ledger.blocks_by_transaction.get(request["hash"], [])), None)
    if request["operation"] == "range":
        return ledger.get_canonical_block(request["last"], request["time"])
    if request["block"].isdigit():
        return ledger.get_canonical_block(int(request["block"]), request["time"])
    return ledger.blocks_by_hash.get(request["block"])


def check_piece(verdicts, ledger, result, piece, kind):
    """Returns the source's block, if it has the one that piece names."""
    block = ledger.blocks_by_hash.get(piece["hash"])
    parts = ["header", *PIECE_PARTS[kind], *(part for part in ("body", "receipts") if piece[part])]
    is_equal = block and block["number"] == piece["number"] and all(piece[part] == block[part] for part in parts)
    if not verdicts.observe("P1 a piece equals the source's", is_equal, result):
        return None
    is_final = not block["is_orphan"] and block["number"] < ledger.get_final_count(result["end_time"])
    descendant_count = ledger.get_head_number(min(result["end_time"], block["end_time"] - 0.001)) - block["number"]
    is_confirmed = descendant_count >= 5 or result["end_time"] - block["publish_time"] >= PENDING_SECONDS
    is_honest = (is_final or not piece["finalized"]) and (is_confirmed or piece["unconfirmed"]) and piece["confirmations"] <= descendant_count
    verdicts.observe("L5 labels do not overstate", is_honest, result)
    return block


def check_selection(verdicts, ledger, request, result, block):
    reference = request["block"]
    if reference.startswith("0x"):
        verdicts.observe("P1 the block is the requested one", block["hash"] == reference, result)
        return
    if reference == "latest":
        successor_age = request["time"] - ledger.publish_times[block["number"] + 1]
        verdicts.observe("P4 latest has no successor of 2 minutes", successor_age < MAX_ABSENCE_SECONDS, result, successor_age)
    else:
        verdicts.observe("P1 the block is the requested one", block["number"] == int(reference), result)
    if request["confirmations"] == 5 or request["path"] == "rpc":
        verdicts.observe("L5 by default, unconfirmed only by hash", not result.get("unconfirmed") and not block["is_orphan"], result)
    elif block["is_orphan"]:
        age = request["time"] - block["end_time"]
        verdicts.observe("P4 a replaced block by number, within 46 s", age < FRESHNESS_SECONDS, result, age)


def list_history(ledger, address, first, last_block):
    entries, block = [], last_block
    while block and block["number"] >= first:
        if address in block["hashes_by_address"]:
            entries.append({"number": block["number"], "hash": block["hash"], "transactions": block["hashes_by_address"][address]})
        block = ledger.blocks_by_hash.get(block["parent"])
    return entries[::-1]


def check_range(verdicts, ledger, request, result):
    blocks = [check_piece(verdicts, ledger, result, piece, request["kind"]) for piece in result["pieces"]]
    numbers = [block and block["number"] for block in blocks]
    expected_numbers = list(range(request["first"], request["last"] + 1))
    is_ordered = numbers == (expected_numbers if result["outcome"] == "ok" else expected_numbers[: len(numbers)])
    is_chain = is_ordered and all(child["parent"] == parent["hash"] for parent, child in zip(blocks, blocks[1:]))
    verdicts.observe("L8 a range is one chain, or an error", is_chain, result)


def check_success(verdicts, ledger, request, result):
    operation = request["operation"]
    if operation == "rpc":
        block = ledger.blocks_by_hash.get(result["hash"])
        is_equal = block and result["transactions"] == [transaction["hash"] for transaction in block["transactions"]]
        block = block if verdicts.observe("P1 an RPC block has the source's transactions", is_equal, result) else None
    else:
        block = check_piece(verdicts, ledger, result, result, request["kind"] if operation == "fetch" else "header")
    if not block:
        return
    if operation != "find":
        check_selection(verdicts, ledger, request, result, block)
    if operation in ("item", "find"):
        expected = block["transactions"][result["index"] :][:1]
        is_equal = expected and all(result[part] == expected[0][part] for part in ("transaction", "receipt"))
        is_requested = is_equal and (expected[0]["hash"] == request["hash"] if operation == "find" else result["index"] == request["index"])
        verdicts.observe(f"P1 {operation}: the transaction and receipt are the source's", is_requested, result)
    if operation == "history":
        expected = list_history(ledger, request["address"], request["first"], block)
        verdicts.observe("Index: a history equals a scan", result["blocks"] == expected, result, len(expected))


def check_refusal(verdicts, ledger, request, result):
    block, outcome = get_requested_block(ledger, request), result["outcome"]
    verdicts.observe("Every error is a documented one, and no conflict", outcome not in ("other", "conflict"), result)
    if request["operation"] in ("find", "history"):
        verdicts.observe("Index: no indexed block is called outside the index", outcome != "outside_index", result)
    if outcome == "no_such_index":
        if request["block"] == "latest":
            head_number = ledger.get_head_number(result["end_time"])
            numbers = range(ledger.get_head_number(request["time"] - MAX_ABSENCE_SECONDS), head_number + 1)
        else:
            numbers = [int(request["block"])] if request["block"].isdigit() else []
        variants = [block, *(ledger.final_chain[number] for number in numbers), *map(ledger.orphans.get, numbers)]
        is_past_end = any(variant and request["index"] >= len(variant["transactions"]) for variant in variants)
        verdicts.observe("P1 an absent index is past the end", is_past_end, result)
    elif outcome in ABSENCES and block and not block["is_orphan"]:
        age = request["time"] - block["publish_time"]
        verdicts.observe(f"P4, L3, L24 {outcome} only under 2 minutes", age < MAX_ABSENCE_SECONDS, result, age)


def check_freshness(verdicts, ledger, request, result, stop_time, resume_time):
    """No checkpoint is signed between stop_time and resume_time."""
    if request["time"] < stop_time + FRESHNESS_SECONDS or result["end_time"] > resume_time:
        return
    block = get_requested_block(ledger, request)
    is_final = block and not block["is_orphan"] and block["number"] < ledger.get_final_count(stop_time)
    is_by_hash = request["operation"] == "find" or (request["operation"] != "range" and request["block"].startswith("0x"))
    if not is_final:
        is_allowed = result["outcome"] == "unavailable" or (is_by_hash and result["outcome"] not in ABSENCES)
        verdicts.observe("L1 no verdict without a fresh checkpoint", is_allowed, result)
    elif request["operation"] in ("fetch", "item", "rpc") and block["number"] < ledger.get_final_count(stop_time - 10):
        verdicts.observe("L2 final blocks need no fresh checkpoint", result["outcome"] in ("ok", "no_such_index"), result)


def check_monotonic_reads(verdicts, ledger, exchanges):
    """A block of the final chain proves to its client that every orphan up to its number has been replaced."""
    reads_by_client = collections.defaultdict(list)
    for request, result in exchanges:
        if request["client"] and result.get("hash") in ledger.blocks_by_hash:
            reads_by_client[request["client"]].append((ledger.blocks_by_hash[result["hash"]], result))
    for request, result in exchanges:
        orphan = ledger.blocks_by_hash.get(result.get("hash")) or get_requested_block(ledger, request)
        if orphan and orphan["is_orphan"] and any(
            not block["is_orphan"] and block["number"] >= orphan["number"] and earlier["end_time"] < result["start_time"]
            for block, earlier in reads_by_client[request["client"]]
        ):  # fmt: skip
            verdicts.observe("L4 no block that the client has seen replaced", result.get("hash") != orphan["hash"], result)


def check_subscription(verdicts, ledger, request, results):
    previous, hashes_by_number = None, {}
    for result in (result for result in results if result["outcome"] == "ok"):
        if request["operation"] == "heads":
            block = check_piece(verdicts, ledger, result, result, "header")
        else:
            block = ledger.blocks_by_hash.get(result["hash"])
            is_equal = block and result["transactions"] == block["hashes_by_address"].get(request["address"], [])
            verdicts.observe("Index: a watched block equals a scan", is_equal, result)
        if block and previous:
            is_linked = hashes_by_number.get(block["number"] - 1, block["parent"]) == block["parent"]
            is_next = block["number"] <= previous["number"] + 1 and is_linked and block is not previous
            is_skip = request["operation"] == "heads" and block["number"] > previous["number"] + MAX_HEAD_GAP
            verdicts.observe(f"L9 {request['operation']}: in order, with each replacement", is_next or is_skip, result)
        if block:
            previous, hashes_by_number[block["number"]] = block, block["hash"]
    age = request["time"] + request["timeout"] - previous["publish_time"] if previous else float("inf")
    verdicts.observe("L9 a subscription runs to the end", age < MAX_ABSENCE_SECONDS, request, age)


def check_answers(verdicts, ledger, requests, results_by_id, stop_time, resume_time):
    """Returns the pairs of a request that is no subscription and its result."""
    exchanges = []
    for request in requests:
        results = results_by_id[request["id"]]
        if request["operation"] in ("heads", "watch"):
            check_subscription(verdicts, ledger, request, results)
        elif verdicts.observe("L10 every request ends once", len(results) == 1, request):
            exchanges.append((request, results[0]))
    for request, result in exchanges:
        if request["operation"] == "range":
            check_range(verdicts, ledger, request, result)
        if result["outcome"] != "ok":
            check_refusal(verdicts, ledger, request, result)
        elif request["operation"] != "range":
            check_success(verdicts, ledger, request, result)
        check_freshness(verdicts, ledger, request, result, stop_time, resume_time)
    check_monotonic_reads(verdicts, ledger, exchanges)
    return exchanges
