"""Shows that a rule of the outside check, in tests/promises, can fail."""

import unittest
from collections.abc import Callable, Iterator
from typing import Any

Event = dict[str, Any]
Rule = Callable[[list[Event]], Iterator[str]]


class DoctoredTest(unittest.TestCase):
    """Each rule passes a small true record, and fails it once one fact has been altered."""

    def check(self, rule: Rule, record: list[Event], *lies: tuple[str, int, dict[str, Any]]) -> None:
        record = [{"who": "client", "outcome": "ok", **event} for event in record]
        self.assertEqual(list(rule(record)), [])
        for words, at, facts in lies:
            doctored = [{**event, **facts} if number == at else event for number, event in enumerate(record)]
            self.assertTrue([line for line in rule(doctored) if words in line], words)
