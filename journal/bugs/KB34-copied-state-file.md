# KB34: a copied or restored state file can sign two contents under one number

Status: open

Found by: a review of the code, by a model.

**How it showed.** Two senders with copies of one state file both send segment 0 under one key. The manual forbids such copies.

**Cause.** Nothing in the file tells a copy from the original.

**A fix to try.** Note the file's inode and time of birth in it, and begin a new session if they differ. A rollback of the whole volume would still
pass. Nothing was tried.

**Test.** The case in tests/cases/live/test_send.py.
