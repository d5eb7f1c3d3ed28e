import sys

from parakv import Client, ConditionFailedError, add, put_if_absent

with Client(sys.argv[1].split(",")) as client:
    debit = add("python/alice", -30, create_if_absent=True, minimum=-100, with_result=True)
    credit = add("python/bob", 30, create_if_absent=True)
    try:
        result = client.commit_batch([put_if_absent(f"python/request/{sys.argv[2]}", "alice bob 30"), debit, credit])
        print(f"committed alice={result.balances[0]}")
    except ConditionFailedError as error:
        is_duplicate = error.condition.current_value == b"alice bob 30"
        print("declined" if error.condition.operation_index else "duplicate" if is_duplicate else "request ID reused")
