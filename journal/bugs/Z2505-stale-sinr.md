# Z2505: A SINR that stands still without service is believed

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: For 200 of 1,500 seconds, a modem kept its last SINR beside `kein Netz` or an empty RSRP. Those became seats with a good signal. So did a fixed 0.
- Cause: The fix of [Y2](Y2-no-service-rows.md) doubted a reading only beside English words, or a 0 beside any word.
- Fix: A log with times is refused if one reading lasts twenty times as long as the mean one, and over 2% of the rows. `where = { SINR = "!none" }` reads it as before.
- Not chosen: Taking such rows for empty ones. With `empty = "nothing"`, a weak and steady place would then drop out unseen, as in [Z501](Z501-no-satellite-is-no-service.md).
- Cost: The highest and the lowest reading may last, since a modem's range ends there. So a mark such as 63, above all readings, is still a seat.
  Three public logs and 120 generated walks, a third with a stop of five minutes, read as before.
- Test: Case Z2505.
