"""The checker's own checksum. tests/core/coding pins the product's to the same answers."""

from promises.checksum import chacha20, layer_checksum

ANSWERS = {
    (0, 100): 0x3FE322FA684A07AA12518F96C69C751A,
    (1, 1): 0x8713EB1555AA41B4F23B6C41E3E883E3,
    (170, 100): 0xB96E9415274B808C52030EA5F86B2BAC,
    (4096, 64): 0x2D902DC98DCAA5C0FFAF8FFBDCDF9588,
    (70000, 1400): 0xAF382E367E95C863C46AC3824F681F64,
}


def test_chacha20_gives_the_first_test_vector_of_rfc_8439() -> None:
    assert chacha20(b"", 0, 16).hex() == "76b8e0ada0f13d90405d6ae55386bd28"


def test_the_checksum_has_its_known_answers() -> None:
    for (size, packet_bytes), answer in ANSWERS.items():
        content = bytes(i * i % 251 for i in range(size))
        assert answer == layer_checksum(
            content, run=0x1122334455667788, segment=5, layer=3, seed=9, packet_bytes=packet_bytes
        )
