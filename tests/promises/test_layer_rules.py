"""Without a checksum in the plan, only one that was heard on air can vouch for a layer."""

from promises.checksum import TRAILER_BYTES
from promises.history import UNHEARD
from promises.judge.layer_rules import has_a_checksum


def heard(places: range) -> list[int]:
    return [77, 100, 9, *(1 if place in places else UNHEARD for place in range(TRAILER_BYTES))]


def test_the_towers_must_have_sent_every_byte_of_it_between_them() -> None:
    assert not has_a_checksum([heard(range(0)), heard(range(0))])
    assert not has_a_checksum([heard(range(7)), heard(range(8, TRAILER_BYTES))])
    assert has_a_checksum([heard(range(8)), heard(range(8, 16))])
