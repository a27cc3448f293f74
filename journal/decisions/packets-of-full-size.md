# Packets of several subframes

## The problem

A packet had to fit one transport block. At MCS 4 in 10 MHz, 293 of 453 bytes were video, and 3 MHz had no room for any. A study that added
0.3 dB to the threshold and tripled the block expected 25% fewer MHz from longer packets and a lean header together.

## Where the span lives

| Option | Verdict |
|---|---|
| A span for each mode, so that every packet is near the MTU | Not built. Slots would be unequal, in the split, the order of slots, the feed and the phones. |
| Keep one symbol of the code in each subframe, and put several under one header | Not built. It keeps K large, but neighbours must belong to one layer and segment, and a spread deals slots out one by one. |
| **One span for the run** | Chosen. In that shape the scenario is an ordinary one with fewer, larger slots. Fast modes then pay for IP fragments, about 1.5%. |

## What users count

Inside, a slot stays the air time of a packet. Had users seen that, `budget = 450` in an old file would have been refused or tripled, and a sweep
would have mixed units. Keeping short packets wherever a budget is given was no better: `--set budget=` with the smallest budget would not have
fitted. So every count that users read or write is in subframes, through `Scenario::stated()`, and the span never depends on the budget.
Only `coding.packets` and `layer_packets` keep short packets, since they mean packets of one size.

## Lost with any of them

A channel is described for one subframe, and has the span beside it. Phones and planner turn it into packets by the same functions, so the
certificate is for the law that phones meet. A headroom is still a value that the user can type.

| Kind | For a packet | Against drawing each subframe |
|---|---|---|
| SINR with fading or drift | The process is read at each subframe, with a fresh dither | The same losses |
| Independent loss | 1 − (1 − p)^n, at each phone's own p | Exact |
| A two-state chain | A chain with the exact share of packets that touch a fade. Fades begin at the subframe's rate, and so last longer. | The same mean. Its worst hundredth of blocks is no better, in ten chains. |
| A trace | Each loss also takes the entries before it that a packet could start in, and at least n − 1 | Cautious, since a trace says nothing of what lies within its interval |

We hoped for an exact chain. Heard packets do form a renewal process, and a chain of the same rate whose good state lets a packet through with
chance h has that law. But for two subframes h is 1 + π(1 − π)(2 cosh r − 2), which is above 1. The chosen chain is monotone in the loss, which the
worst phone's certificate needs: its fades end at the rate 1 / (b (1 + (1 − s) / (π s))), with s the chance to stay good through a packet.

Two simpler ways were wrong. If `loss` stayed a packet's whatever its length, the planner would take the longest for nothing. Changing the
ends of a range when the file is read flatters the phones between them: for 0 to 0.6 and three subframes, the middle loses 66% and not 47%.

Where the span does not divide LTE's window, every packet is taken to wait through the pause as early as any does.

## Choosing

| Option | Verdict |
|---|---|
| A rule, such as the span nearest the MTU | Not built. At 100 Hz, three subframes need 81% more than one. |
| A full search for each span | Not built. Four to eight times the planning. |
| The tables' first guess | Built first. It took 9 slots for 7 on a video of one packet. |
| **The tables' estimate, as a small sample corrects it** | Chosen. Loading then takes 0.3 s of CPU with a named profile, 1.1 s for the stadium, and 3.3 s in 3 MHz. |

The shortest span within 2% of the least is taken. The estimate is always for the default `plan_for`, so that the budget
without a margin holds when the user drops the margin. Offers and ladders choose anew for each change that they try, as the user's next command will.

These are smallest budgets in subframes, with the lean header. The choice is in bold.

| Scenario | 1 | 2 | 3 | 4 | 6 | 12 |
|---|---|---|---|---|---|---|
| The stadium | 222 | 188 | **180** | | 180 | |
| Two antennas under TDL-B100 | 124 | 104 | 99 | | **96** | |
| Flat fading at 100 Hz | **101** | 136 | 183 | | 318 | |
| 3 MHz, with a base of 100 kbit/s | | 370 | | 256 | 234 | **216** |

The stadium needed 243 before. The header alone saves 8.6%, the span a further 18.9%, and both 25.9%. Its mean bitrate rose from 1,786 to
1,896 kbit/s. With sizes from `measured-venue` it went from 384 to 285.

## What it costs

Long packets bear unforeseen independent loss badly: an event that loses 30% of the subframes loses two packets of three in the stadium. The generator
of case T700 showed the advice then finding no budget at all. So a run stores its shorter shapes too, and the advice tries them.

The rows of `--compare`, the best single mode and the table of named profiles keep the plan's span. A user who sets one of them may get another
span, and a budget that differs by a few percent.

A block leaves room for the whole trailer, as a layer of one packet needs it. Sizing by the smallest layer would gain 1.4%, and 6% with
`coding.sign = "layer"`, which now gains nothing on a carrier. But the library would have to pad every smaller layer that a live encoder hands it.

## Details that the manual leaves out

- The span is the one that the planner expects to need least air time, whatever the budget. Beside `coding.packets` or `layer_packets`, it is the fewest slots with room for video.
- Independent loss favours short packets, and slow fades long ones. SINR is followed slot by slot. Under `burst_ms` or a chain, fades begin as often as they do for a slot, and last longer.
- A trace loses a packet with any entry that it may touch, and with at least one for each slot.
- A packet over an MTU of 1,500 bytes pays for its IP fragments. A block has room for at most 16,384 bytes of video, and the rest of a larger one is padding.
