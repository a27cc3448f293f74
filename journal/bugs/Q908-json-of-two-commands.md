# Q908: The manual gives `--json` to two commands that refuse it

Status: fixed
Found by: an independent tester, a model.

- Showed: A list of the commands without `--json` lacked `probe` and `add-hosts`.
- Fix: Since 673c98f4 the manual has no such list, and leaves that to each command's `--help`. So there is nothing to test.
