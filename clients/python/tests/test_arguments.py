"""Tests of what only Python can pass. The conformance suite covers the behavior against a cluster."""

import unittest
from typing import cast

import parakv


class ArgumentTest(unittest.TestCase):
    def test_add_rejects_a_delta_or_a_bound_that_does_not_fit_its_width(self) -> None:
        with self.assertRaisesRegex(ValueError, "delta must be an int that fits in 64"):
            parakv.add("key", 2**63)
        with self.assertRaisesRegex(ValueError, "maximum must be an int that fits in 128"):
            parakv.add("key", 1, is_wide=True, maximum=2**127)
        with self.assertRaisesRegex(ValueError, "delta must be an int"):
            parakv.add("key", cast(int, 0.5), is_wide=True)

    def test_operation_rejects_none(self) -> None:
        with self.assertRaisesRegex(TypeError, "must be str or bytes"):
            parakv.put("key", cast(bytes, None))

    def test_constructor_rejects_invalid_options(self) -> None:
        with self.assertRaisesRegex(ValueError, "endpoints"):
            parakv.Client("one string")
        with self.assertRaisesRegex(ValueError, "timeout_seconds=0"):
            parakv.Client(["unused"], timeout_seconds=0)
