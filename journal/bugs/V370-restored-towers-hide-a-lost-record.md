# V370: A fault that struck reads as not tried if the towers are restored with the collectors

Status: fixed
Found by: a model's test of the fix of [V350](V350-lost-fault-reads-as-untried.md), at e7e25e6b.

- Showed: a new copy read `kept, but 1 fault was not tried`, three times of three.
- Cause: only a tower's word counted as a sign that the collectors had lost reports, and restored towers know of none.
- Fix: a host's word counts too.
- Cost: a host may say so of the one collector in its reach. A fault that truly never struck is then "not seen through" in a new copy.
- Test: case V370.
