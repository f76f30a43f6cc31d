"""The open-loop trace. A request has these fields:

id, time        its index, and its Unix time
path            a key of REQUEST_RATES
client          the name of a returning client, or "" for one that has only the network file
confirmations   that client's option
operation       fetch, item, find, history, range, rpc, or the subscriptions heads and watch
kind, block     the piece, and a decimal number, a hash or "latest"
index, hash, address, first, last   the operation's other arguments
timeout         the duration of a subscription, in seconds
"""

import random

# Requests per second, and returning clients.
REQUEST_RATES = {"native": 70, "udp-blocked": 5, "sdk": 12, "rpc": 3}
CLIENT_COUNTS = {"native": 300, "udp-blocked": 20, "sdk": 40, "rpc": 1}
SUBSCRIPTION_COUNTS = {"native": 6, "udp-blocked": 2, "sdk": 4}
OPERATION_WEIGHTS = {"fetch": 80, "item": 12, "find": 5, "history": 2, "range": 1}
NEW_CLIENT_SHARE = 0.2


def draw_block(generator, ledger, time):
    """Returns a canonical block, or a replaced one, or one up to 3 above the head."""
    head_number, share = ledger.get_head_number(time), generator.random()
    if share < 0.04:
        replaced = [block for block in ledger.orphans.values() if time - 150 < block["end_time"] < time]
        if replaced:
            return generator.choice(replaced)
    depth = generator.randint(0, head_number) if share > 0.6 else int(200 ** generator.random()) - 1
    return ledger.get_canonical_block(head_number - (generator.randint(-3, 8) if 0.04 <= share < 0.16 else depth), time)


def draw_request(generator, ledger, path, time):
    operation = "rpc" if path == "rpc" else generator.choices(list(OPERATION_WEIGHTS), OPERATION_WEIGHTS.values())[0]
    block, unknown_hash = draw_block(generator, ledger, time), "0x" + generator.randbytes(32).hex()
    transactions = block["transactions"]
    if (operation in ("find", "history") and not transactions) or (operation == "range" and path == "sdk"):
        operation = "fetch"
    client_index = generator.randrange(CLIENT_COUNTS[path])
    request = {
        "time": time,
        "path": path,
        "client": "" if path != "rpc" and generator.random() < NEW_CLIENT_SHARE else f"{path}-{client_index}",
        "confirmations": 0 if client_index % 3 == 1 else 5,
        "operation": operation,
        "kind": generator.choices(["header", "body", "receipts", "block"], [45, 20, 30, 5])[0],
        "block": generator.choices([str(block["number"]), block["hash"], "latest", unknown_hash], [52, 34, 9, 5])[0],
    }
    if path == "sdk" and operation in ("find", "history") and request["client"]:
        request["client"] = f"sdk-query-{client_index}"
    if operation == "item":
        request["index"] = generator.randint(0, len(transactions))
    elif operation == "find":
        request["hash"] = generator.choice(transactions)["hash"] if generator.random() < 0.8 else unknown_hash
    elif operation == "history":
        address = generator.choice(generator.choice(transactions)["addresses"])
        is_busy = sum(address in other["hashes_by_address"] for other in ledger.final_chain) > 20
        first = max(0, block["number"] - generator.randint(0, 3 if is_busy else 1500))
        last = "latest" if not is_busy and generator.random() < 0.5 else str(block["number"])
        request.update(address=address, first=first, block=last)
    elif operation == "range":
        length = generator.randint(1, 300 if request["kind"] == "header" else 12)
        request.update(first=max(0, block["number"] - length), last=block["number"])
    return request


def create_trace(ledger, start_time, duration, seed):
    generator, requests = random.Random(seed), []
    for path, rate in REQUEST_RATES.items():
        time = start_time
        while (time := time + generator.expovariate(rate)) < start_time + duration:
            requests.append(draw_request(generator, ledger, path, time))
    first = ledger.get_head_number(start_time) - 10
    addresses = sorted({address for block in ledger.final_chain[first:] for address in block["hashes_by_address"]})
    addresses.sort(key=lambda address: -sum(address in block["hashes_by_address"] for block in ledger.final_chain[first:]))
    for path, count in SUBSCRIPTION_COUNTS.items():
        for index in range(count):
            subscription = {"time": start_time, "path": path, "client": "", "confirmations": index % 2 * 5, "timeout": duration}
            requests.append({**subscription, "operation": "heads"})
            requests.append({**subscription, "operation": "watch", "address": addresses[30 + 5 * index], "first": first})
    requests.sort(key=lambda request: request["time"])
    return [{"id": index, **request} for index, request in enumerate(requests)]
