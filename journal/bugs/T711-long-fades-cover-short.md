# T711: The advice takes longer fades to cover shorter ones

Status: fixed
Found by: an independent tester, who is a model.

- Showed: Two events lost 2%, in fades of 20 s and of 100 ms. The advice left the second group at 93.8% for 95%.
- Cause: `EventChannel::covers` took a higher `burst_ms` as harder. But long fades are rare, and may need no packets.
- Fix: A channel covers another only if their fades are equally long.
- Test: `EventChannels.LongFadesAreRareAndDoNotCoverShortOnes`.
- Cost: The advice plans for more channels where events have many lengths of fade.
