# A stalled core costs nothing
