"""The bugs that are open. Their tests are expected to fail."""

OPEN = {
    "V204",
    "KA15",
    "KA16",
    "V270",
    "V268",
    "V252",
    "V200",
    "V14",
    "V201",
    "KA20",
    "V222",
    "J211",
    "K7",
    "KA10",
    "KA14",
    "V210",
    "V211",
    "P9",
    "S227",
    "S321",
    "V101",
    "V231",
    "V232",
    "V233",
    "V234",
    "V235",
    "V12",
    "V120",
    "V131",
    "V132",
    "V28",
    "V63",
}

# Bugs that were found twice: the later ID, and the first.
FOUND_AGAIN = {
    "B6b": "B6",
    "O51b": "O51",
    "KA37b": "KA37",
    "M500b": "M500",
    "T201b": "T201",
    "S461b": "S461",
    "V3b": "V3",
    "V20b": "V20",
    "V73b": "V73",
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
