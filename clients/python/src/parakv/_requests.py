"""Constructors of operations, and the pagination of scans."""

from collections.abc import Callable, Iterable, Iterator

from parakv.v1 import key_value_pb2 as api

Bytes = str | bytes
"""A key or a value. A str is encoded as UTF-8."""


def encode_bytes(data: Bytes) -> bytes:
    if isinstance(data, str):
        return data.encode()
    # protobuf would take None as empty.
    if not isinstance(data, bytes):
        raise TypeError(f"a key or a value must be str or bytes, but has type={type(data).__name__}")
    return data


def copy_operations(operations: Iterable[api.Operation]) -> list[api.Operation]:
    """Return operations that later changes by the caller do not affect."""
    copies = []
    for operation in operations:
        copies.append(api.Operation())
        copies[-1].CopyFrom(operation)
    return copies


def encode_keys(keys: Iterable[Bytes]) -> list[bytes]:
    if isinstance(keys, str | bytes):
        raise TypeError("keys must be a collection of keys, not one key")
    return [encode_bytes(key) for key in keys]


def encode_span(start: Bytes, end: Bytes) -> api.Span:
    return api.Span(start=encode_bytes(start), end=encode_bytes(end))


def put(key: Bytes, value: Bytes) -> api.Operation:
    """Set key to value."""
    return api.Operation(type=api.OPERATION_TYPE_PUT, key=encode_bytes(key), value=encode_bytes(value))


def put_if_absent(key: Bytes, value: Bytes) -> api.Operation:
    """Create key, or fail if it exists."""
    return api.Operation(type=api.OPERATION_TYPE_PUT_IF_ABSENT, key=encode_bytes(key), value=encode_bytes(value))


def delete_key(key: Bytes) -> api.Operation:
    """Delete key."""
    return api.Operation(type=api.OPERATION_TYPE_DELETE, key=encode_bytes(key))


def check_value(key: Bytes, value: Bytes) -> api.Operation:
    """Fail unless key has value."""
    return api.Operation(type=api.OPERATION_TYPE_CHECK_VALUE, key=encode_bytes(key), value=encode_bytes(value))


def check_exists(key: Bytes) -> api.Operation:
    """Fail unless key exists."""
    return api.Operation(type=api.OPERATION_TYPE_CHECK_EXISTS, key=encode_bytes(key))


def check_absent(key: Bytes) -> api.Operation:
    """Fail if key exists."""
    return api.Operation(type=api.OPERATION_TYPE_CHECK_ABSENT, key=encode_bytes(key))


def add(
    key: Bytes,
    delta: int,
    *,
    minimum: int | None = None,
    maximum: int | None = None,
    allow_negative: bool = False,
    create_if_absent: bool = False,
    with_result: bool = False,
    is_wide: bool = False,
) -> api.Operation:
    """Add delta to the decimal integer at key, which has 64 bits, or 128 with is_wide.

    minimum and maximum bound the result. A negative delta defaults to minimum=0, unless allow_negative is set.
    create_if_absent counts an absent key as 0. with_result returns the new value in CommitResult.balances.
    """
    bit_count = 128 if is_wide else 64
    for name, value in (
        ("delta", delta),
        ("minimum", 0 if minimum is None else minimum),
        ("maximum", 0 if maximum is None else maximum),
    ):
        if not isinstance(value, int) or not -(1 << bit_count - 1) <= value < 1 << bit_count - 1:
            raise ValueError(f"{name} must be an int that fits in {bit_count} signed bits")
    if is_wide:
        minimum_text, maximum_text = ("" if bound is None else f"{bound:d}" for bound in (minimum, maximum))
        operation = api.Operation(
            value=b"%d" % delta, wide_bounds=api.WideBounds(minimum=minimum_text, maximum=maximum_text)
        )
    else:
        operation = api.Operation(delta=delta, minimum=minimum, maximum=maximum)
    operation.type = api.OPERATION_TYPE_ADD
    operation.key = encode_bytes(key)
    operation.allow_negative = allow_negative
    operation.create_if_absent = create_if_absent
    operation.with_result = with_result
    return operation


def scan_pages(
    request: api.ScanRequest, limit: int | None, read_page: Callable[[api.ScanRequest], api.ScanResponse]
) -> Iterator[api.Row]:
    """Yield the rows of the pages that read_page returns, up to limit, which it validates at the call."""
    if limit is not None:
        request.limit = limit
        request.is_limit_final = True
    return _iterate_rows(request, limit, read_page)


def _iterate_rows(
    request: api.ScanRequest, limit: int | None, read_page: Callable[[api.ScanRequest], api.ScanResponse]
) -> Iterator[api.Row]:
    row_count = 0
    while row_count != limit:
        request.limit = 0 if limit is None else limit - row_count
        page = read_page(request)
        yield from page.rows
        if not page.next_page_token:
            return
        row_count += len(page.rows)
        request.page_token = page.next_page_token
