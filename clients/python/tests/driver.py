"""The driver of the conformance suite. internal/harness/conformance/protocol_test.go defines its messages."""

import json
import random
import ssl
import sys
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, cast

import host_names
import interrupts

import parakv

Message = dict[str, Any]


class CallbackError(Exception):
    pass


def encode_bytes(data: bytes) -> str:
    return b64encode(data).decode()


def encode_row(key: bytes, value: bytes, exists: bool, timestamp: int) -> Message:
    return {"key": encode_bytes(key), "value": encode_bytes(value), "exists": exists, "timestamp": str(timestamp)}


def encode_rows(rows: list[parakv.Row]) -> Message:
    return {"rows": [encode_row(row.key, row.value, row.exists, row.commit_timestamp) for row in rows]}


def encode_commit(result: parakv.CommitResult) -> Message:
    return {"timestamp": str(result.commit_timestamp), "balances": [str(balance) for balance in result.balances]}


def encode_error(error: Exception) -> Message:
    match error:
        case CallbackError():
            return {"kind": "callback"}
        case parakv.AmbiguousCommitError():
            return {"kind": "ambiguous", "transaction_id": encode_bytes(error.transaction_id)}
        case parakv.ConditionFailedError():
            return {
                "kind": "condition_failed",
                "key": encode_bytes(error.key),
                "operation_index": error.condition.operation_index,
                "failure": error.condition.failure,
                "current_value": encode_bytes(error.condition.current_value),
            }
        case parakv.LimitExceededError():
            return {"kind": "limit_exceeded", "limit_name": error.limit.name}
        case parakv.HistoryExpiredError():
            return {"kind": "history_expired"}
        case parakv.UnavailableError():
            return {"kind": "unavailable"}
        case parakv.RequestError():
            return {"kind": parakv.ErrorReason.Name(error.reason).removeprefix("ERROR_REASON_").lower()}
        case TypeError():
            return {"kind": "invalid_argument"}
    return {"kind": repr(error)}


def decode_operation(message: Message) -> parakv.Operation:
    key = b64decode(message["key"])
    if message["type"] == "add":
        options = {name: message[name] for name in ("allow_negative", "create_if_absent", "with_result", "is_wide")}
        options |= {name: int(message[name]) for name in ("minimum", "maximum") if name in message}
        return parakv.add(key, int(message["delta"]), **options)
    with_value = {"put": parakv.put, "put_if_absent": parakv.put_if_absent, "check_value": parakv.check_value}
    if message["type"] in with_value:
        return with_value[message["type"]](key, b64decode(message["value"]))
    without_value = {
        "delete": parakv.delete_key,
        "check_exists": parakv.check_exists,
        "check_absent": parakv.check_absent,
    }
    return without_value[message["type"]](key)


def iterate_operations(request: Message) -> Iterator[parakv.Operation]:
    """Yield each operation, and then overwrite it if request says so."""
    for operation in map(decode_operation, request["operations"]):
        yield operation
        if request["overwrites_arguments"]:
            operation.value = b"overwritten"


def decode_keys(request: Message) -> list[bytes]:
    return [b64decode(key) for key in request["keys"]]


def decode_scan(request: Message) -> Message:
    return {
        "start": b64decode(request["start"]),
        "end": b64decode(request["end"]),
        "reverse": request["reverse"],
        "limit": request.get("limit"),
    }


def run_steps(transaction: parakv.Transaction, steps: list[Message]) -> list[parakv.Row]:
    rows: list[parakv.Row] = []
    for step in steps:
        match step["call"]:
            case "fail":
                raise CallbackError
            case "batch":
                for operation in iterate_operations(step):
                    transaction.add_operations(operation)
            case "invalid_ignoring_error":
                with suppress(TypeError):
                    transaction.add_operations(cast(parakv.Operation, "not an operation"))
                with suppress(TypeError):
                    transaction.get_rows(["key"])
            case "get":
                rows += transaction.get_rows(decode_keys(step), for_update=True)
            case "get_ignoring_error":
                with suppress(parakv.RequestError):
                    transaction.get_rows(decode_keys(step))
            case "scan":
                rows += transaction.scan_rows(**decode_scan(step))
            case "increment":
                [row] = transaction.get_rows(decode_keys(step))
                transaction.add_operations(parakv.put(row.key, str(int(row.value or 0) + 1)))
    return rows


def iterate_rows(transaction: parakv.Transaction, request: Message) -> Iterator[parakv.Row]:
    yield from run_steps(transaction, request["steps"])


def collect_changes(client: parakv.Client, request: Message) -> list[list[Message]]:
    transactions = []
    span = (b64decode(request["start"]), b64decode(request["end"]))
    for event in client.read_changes(int(request["timestamp"]), until=int(request["until"]), spans=[span]):
        if event.changes:
            transactions.append(
                [
                    encode_row(change.key, change.value, not change.is_deleted, event.timestamp)
                    for change in event.changes
                ]
            )
        if any(encode_bytes(change.key) in request.get("keys", []) for change in event.changes):
            break
    return transactions


def run_load(client: parakv.Client, request: Message) -> list[float]:
    accounts = decode_keys(request)
    latencies: list[float] = []
    end_time = time.monotonic() + request["duration_milliseconds"] / 1000

    def run_worker(_: int) -> None:
        while (start_time := time.monotonic()) < end_time:
            request_id = random.getrandbits(63)
            source, target = (accounts[int(random.random() ** 3 * len(accounts))] for _ in range(2))
            client.commit_batch(
                [
                    parakv.put_if_absent(f"request/{request_id}", "1"),
                    parakv.add(source, -1),
                    parakv.add(target, 1),
                    parakv.put(f"entry/{request_id}", "1"),
                ]
            )
            latencies.append((time.monotonic() - start_time) * 1000)

    with ThreadPoolExecutor(request["worker_count"]) as executor:
        list(executor.map(run_worker, range(request["worker_count"])))
    return latencies


def scan_with_profile(request: Message) -> list[parakv.Row]:
    """Fail if the scan runs the module ssl for each TLS record, because each call waits for all busy threads."""
    paths: list[str] = []
    threading.setprofile(lambda frame, event, _: paths.append(frame.f_code.co_filename) if event == "call" else None)
    with create_client() as client:
        rows = list(client.scan_rows(**decode_scan(request)))
    record_count = sum(len(row.value) for row in rows) >> 14
    if paths.count(ssl.__file__) >= 2 * record_count:
        raise AssertionError(f"ssl_call_count={paths.count(ssl.__file__)} for {record_count=}")
    return rows


def run_burst(client: parakv.Client, keys: list[bytes]) -> list[Message]:
    barrier = threading.Barrier(len(keys))

    def commit_put(key: bytes) -> Message:
        barrier.wait()
        try:
            client.commit_batch([parakv.put(key, "")])
        except Exception as error:
            return encode_error(error)
        return {}

    with ThreadPoolExecutor(len(keys)) as executor:
        return list(executor.map(commit_put, keys))


def run_request(client: parakv.Client, request: Message) -> Message:
    read_timestamp = int(request["timestamp"])
    match request["call"]:
        case "batch":
            return encode_commit(client.commit_batch(iterate_operations(request)))
        case "generator_transaction":
            return encode_commit(client.run_transaction(lambda transaction: iterate_rows(transaction, request)))
        case "transaction":
            result = client.run_transaction(lambda transaction: run_steps(transaction, request["steps"] or []))
            return encode_commit(result) | encode_rows(result.value)
        case "get":
            return encode_rows(client.get_rows(decode_keys(request), read_timestamp=read_timestamp))
        case "scan":
            return encode_rows(list(client.scan_rows(**decode_scan(request), read_timestamp=read_timestamp)))
        case "scan_with_profile":
            return encode_rows(scan_with_profile(request))
        case "snapshot":
            return {"timestamp": str(client.open_snapshot())}
        case "outcome":
            return {"timestamp": str(client.get_outcome(b64decode(request["transaction_id"])) or 0)}
        case "changes":
            return {"transactions": collect_changes(client, request)}
        case "load":
            return {"latency_milliseconds": run_load(client, request)}
        case "burst":
            return {"errors": run_burst(client, decode_keys(request))}
        case "close":
            client.close()
        case "interrupted_batch":
            seconds = request["duration_milliseconds"] / 1000
            interrupts.run_until_alarm(lambda: client.commit_batch(iterate_operations(request)), seconds)
        case "interrupt_at_each_point":
            interrupts.check_interrupt_at_each_point(client, decode_keys(request)[0])
        case "client_error_at_each_point":
            interrupts.check_client_error_at_each_point(client, decode_keys(request)[0])
        case "close_at_each_point":
            interrupts.check_close_at_each_point(create_client, decode_keys(request)[0])
        case "finalize_feed_at_each_point":
            interrupts.check_feed_finalizer_at_each_point(client, decode_keys(request)[0])
        case "pass_silent_addresses":
            port = int(json.loads(sys.argv[1])["endpoints"][0].rpartition(":")[2])
            host_names.check_silent_addresses_are_tried_once(create_client, port)
        case "leave_failed_address":
            port = int(json.loads(sys.argv[1])["endpoints"][0].rpartition(":")[2])
            host_names.check_failed_address_is_left(create_client, port)
        case "trace_calling_thread":
            interrupts.check_grpcio_stays_off_the_calling_thread(client, decode_keys(request)[0])
        case _:
            raise ValueError(f"unknown call={request['call']}")
    return {}


def create_client() -> parakv.Client:
    config = json.loads(sys.argv[1])
    return parakv.Client(
        config["endpoints"],
        tls_directory=config["tls_directory"] or None,
        timeout_seconds=config["timeout_milliseconds"] / 1000,
    )


def serve_requests() -> None:
    output_lock = threading.Lock()
    try:
        client = create_client()
    except ValueError as error:
        for line in sys.stdin:
            print(json.dumps({"id": json.loads(line)["id"], "error": encode_error(error)}), flush=True)
        return

    def respond_to_request(request: Message) -> None:
        try:
            response = run_request(client, request)
        except Exception as error:
            response = {"error": encode_error(error)}
        with output_lock:
            print(json.dumps({"id": request["id"]} | response), flush=True)

    with client:
        for request in map(json.loads, sys.stdin):
            # Only the main thread runs signal handlers.
            if request["call"] == "interrupted_batch":
                respond_to_request(request)
            else:
                threading.Thread(target=respond_to_request, args=(request,)).start()


if __name__ == "__main__":
    serve_requests()
