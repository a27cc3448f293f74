# Z1300: Doppler costs nothing on narrow subcarriers

Status: fixed
Found by: a model's trial of the carriers. No release has it.

- Showed: on 5G Broadcast at 1.25 kHz, a seat of 18 dB at 250 Hz was planned and simulated at 18 dB. Its subcarriers interfere, and leave it 10.7 dB.
- Cause: the model had no spacing. The manual said so, but the default spacing is the narrowest, and its use is for cars.
- Fix: [the leak counts as noise](../decisions/true-fading.md#doppler-between-subcarriers), for phones and planner alike.
- Test: case Z1300.
