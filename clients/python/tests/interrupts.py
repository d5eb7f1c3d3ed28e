"""What a signal handler can do during a call. The driver runs these checks for the conformance suite."""

import itertools
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from types import FrameType

import parakv
from parakv._errors import convert_status


def run_calls(client: parakv.Client, key: bytes) -> None:
    operation = parakv.add(key, 1, create_if_absent=True)
    client.commit_batch([operation])
    timestamp = client.run_transaction(lambda transaction: transaction.add_operations(operation)).commit_timestamp
    feed = client.read_changes(timestamp, spans=[(key, key + b"0")])
    next(feed)
    feed.close()


def check_grpcio_stays_off_the_calling_thread(client: parakv.Client, key: bytes) -> None:
    """The interpreter's exit closes a feed on the main thread, when grpcio's stopped threads may hold its locks."""
    paths = set()
    sys.setprofile(lambda frame, *_: paths.add(frame.f_code.co_filename))
    run_calls(client, key)
    sys.setprofile(None)
    if grpcio_paths := [path for path in paths if "/grpc/" in path]:
        raise AssertionError(f"the calling thread ran {grpcio_paths}")


def run_with_handler(call: Callable[[], object], event_index: int, handler: Callable[[], object]) -> bool:
    """Run handler at one of the points of call where Python checks for signals. Return whether call reached it."""
    event_count = 0

    def count_event(_frame: FrameType, event: str, _argument: object) -> None:
        nonlocal event_count
        if event in ("call", "c_return") and event_count <= event_index:
            event_count += 1
            if event_count > event_index:
                handler()

    try:
        sys.setprofile(count_event)
        call()
    except (KeyboardInterrupt, parakv.ClientClosedError):
        pass
    finally:
        sys.setprofile(None)
    return event_count > event_index


def raise_interrupt(*_: object) -> None:
    raise KeyboardInterrupt


def check_interrupt_at_each_point(client: parakv.Client, key: bytes) -> None:
    operation = parakv.put(key, "")
    for call in (
        lambda: client.commit_batch([operation]),
        lambda: client.run_transaction(lambda transaction: transaction.add_operations(operation)),
    ):
        for event_index in itertools.count():
            if not run_with_handler(call, event_index, raise_interrupt):
                break
            client.get_rows([key])


def check_client_error_at_each_point(client: parakv.Client, key: bytes) -> None:
    """A handler's error neither repeats a commit nor passes as its result."""
    operation = parakv.add(key, 1, create_if_absent=True)
    client.commit_batch([parakv.put(key, "0")])
    expected_balance = 0
    errors = [convert_status("ABORTED", "handler"), convert_status("UNAVAILABLE", "handler")]

    def raise_error() -> None:
        errors.reverse()
        raise errors[0].with_traceback(None)

    for call in (
        lambda: client.commit_batch([operation]),
        lambda: client.run_transaction(lambda transaction: transaction.add_operations(operation)),
    ):
        for event_index in itertools.count():
            has_run_handler = True
            try:
                has_run_handler = run_with_handler(call, event_index, raise_error)
                expected_balance += 1
            except parakv.AmbiguousCommitError as error:
                expected_balance += client.get_outcome(error.transaction_id) is not None
            except parakv.RequestError as error:
                if error is not errors[0]:
                    raise
            if (balance := int(client.get_rows([key])[0].value)) != expected_balance:
                raise AssertionError(f"{balance=} at {event_index=}, expected {expected_balance}")
            if not has_run_handler:
                break


def check_close_at_each_point(create_client: Callable[[], parakv.Client], key: bytes) -> None:
    """Also requires that exactly the acknowledged commits are applied."""
    timestamps = []

    def commit_and_close(event_index: int) -> bool:
        with create_client() as client:
            operation = parakv.add(key, 1, create_if_absent=True)
            return run_with_handler(
                lambda: timestamps.append(client.commit_batch([operation])), event_index, client.close
            )

    # Neighboring points hold the same locks.
    for event_index in itertools.count(step=3):
        if not commit_and_close(event_index):
            break
    with create_client() as client:
        [row] = client.get_rows([key])
    if int(row.value) != len(timestamps):
        raise AssertionError(f"balance={row.value!r}, expected {len(timestamps)}")


def check_feed_finalizer_at_each_point(client: parakv.Client, key: bytes) -> None:
    """The garbage collector can close an abandoned feed within any allocation of a call."""
    operation = parakv.put(key, "")
    timestamp = client.commit_batch([operation]).commit_timestamp
    for event_index in itertools.count(step=4):
        feed = client.read_changes(timestamp - 1, spans=[(key, key + b"0")])
        next(feed)
        # Each endpoint has one turn, so one of these uses that of the feed.
        has_closed = run_with_handler(
            lambda: [client.commit_batch([operation]) for _ in range(3)], event_index, feed.close
        )
        feed.close()
        if not has_closed:
            break


def run_until_alarm(call: Callable[[], object], seconds: float) -> None:
    """Interrupt call, which runs on the main thread, after seconds."""
    signal.signal(signal.SIGALRM, raise_interrupt)
    with suppress(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, seconds)
        call()
    signal.setitimer(signal.ITIMER_REAL, 0)
