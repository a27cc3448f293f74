# T306: The loss of one member just after a rebuild shuts the operator out

Status: open
Found by: an independent tester, who is a model. Its test is case T306 of `tests/cases`.

- Harm: `stop` and `report --list` fail while that member is away. Promises: D24, D137.
- Steps: restart all members with over 1,000 plans, and kill one as soon as they serve.
- Figures: the other two still say "being rebuilt" after 35 s, and should serve within 4 s.
- Cause: `Replica::bootstrap` waits for the dead member's turn, and `StoreClient::transact` demands that no plan is unfilled.
- Fix (not tried): let commands that need no plan ignore the marks. Let two ledgers finish the plans on which they agree.
