"""The bugs that are open. Their tests are expected to fail."""

OPEN = {
    "B321",
    "B343",
    "B346",
    "C50",
    "J209",
    "J211",
    "J212",
    "J213",
    "J255",
    "J256",
    "J257",
    "J258",
    "J259",
    "J301",
    "J320",
    "J321",
    "J347",
    "K15",
    "K7",
    "L72",
    "L73",
    "L74",
    "L75",
    "N40",
    "N41",
    "O60",
    "O62",
    "P9",
}

# Bugs that were found twice: the later ID, and the first.
FOUND_AGAIN = {
    "R9": "S6",
    "S13": "R11",
    "P1": "R2",
    "P2": "R3",
    "P3": "R4",
    "W2": "L15",
    "X1": "S10",
    "A2": "O2",
    "H15": "P6",
    "H18": "P10",
    "L77": "J255",
}


def bug_of(case: str) -> str:
    return FOUND_AGAIN.get(case, case)
