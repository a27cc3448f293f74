# Q707: NR MBS has blocks 23% larger than a broadcast can have

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: MCS 9 in 20 MHz had a block of 1,121 bytes, where a broadcast has 912. Costs in MHz were about a fifth too low.
- Cause: a resource block had 132 data elements, with one symbol of pilots. That needs a dedicated configuration, and so a phone that talks back.
- Checked: two public repositories quote TS 38.214, 5.1.6.2, of Releases 17 and 19. Under DCI format 4_0, a symbol with pilots carries no data, and the notes
  beside one quotation give `dmrs-AdditionalPosition = 'pos2'`, which is three symbols in a full slot. We did not read the standard itself.
- Fix: 108 elements. Stored runs hold their packets' sizes, and do not change.
- Cost: NR needs about 22% more slots. The thresholds go by the bits on an element, and hardly move.
- Test: `NrMbs.ABroadcastHasNineSymbolsOfData`.
