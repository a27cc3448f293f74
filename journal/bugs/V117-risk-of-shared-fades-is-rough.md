# V117: Where shared fades meet peaks, `risk` is several times the truth

Status: fixed
Found by: a model's reading of the planner, after [N36](N36-risk-of-fades-beside-peaks.md).

- Showed: up to 0.048, where arithmetic puts it between 0.0051 and 0.008.
- Causes: four picks gave a peak twice its share of the run. A quiet segment's pattern could be applied to the peaks' failures. And the phones
  that a peak fails without any fade were taken for a clump that comes at random.
- Fix: four strata with their true shares each give their own pattern. A clump has only the phones that would not have failed anyway.
  The six budgets from the smallest now give 0.0059 to 0.0061.
- Cost: none known. `risk` remains an estimate.
- Test: cases V117 and N36.
