// What src/web/report_page.cpp gives the page: the verdict's JSON, and more for the charts.

interface Counts {
  scheduled: number;
  present: number;
  reached: number;
  absent: number;
  unreported: number;
  share: number | null;
  share_of_scheduled: number | null;
  mean_kbps: number;
  layer_counts: number[];
}

type SegmentRanges = [begin: number, end: number][];

interface ViewerFigures {
  longest_stall_s: number;
  stalls_per_hour: number;
  stalled_share: number;
  switches_per_minute: number;
}

interface Viewer extends ViewerFigures {
  mean_stall_s: number | null;
  played_kbps: number;
  worst_1_percent: ViewerFigures;
}

// Where a band, or a point of a curve, lies.
interface Signal {
  mean_loss?: number;
  sinr_db?: number;
}

// What a budget takes. Each is null where it is not known.
interface Spectrum {
  carrier_share: number | null;
  mhz: number | null;
}

interface Band extends Counts, Signal {
  phones: number;
  mean_loss: number;
}

interface JudgedPhone {
  phone: number;
  group: string;
  mean_loss: number;
  present: number;
  reached: number;
  longest_miss: { first_segment: number; segments: number };
}

// As in src/core/planner/report/headroom.h.
interface Headroom {
  // Of the group's own channel, for its best and its worst judged phone.
  loss_now: [number, number];
  loss: number | null;
  fades: number | null;
  burst_ms: number | null;
  sinr_db: number | null;
  no_sinr_will_do: boolean;
  longest_fades_tried: number;
}

interface GroupResult extends Counts {
  // With its absent outcomes counted as misses.
  share_of_scheduled: number | null;
  // Null unless the verdict needs excuses, and replays were made.
  replayed_share: number | null;
  name: string;
  // The name without its stream.
  place: string;
  target_layer: number;
  phones: number;
  predicted: number | null;
  confidence_interval: [number, number] | null;
  worst_seats: Band;
  visitors?: number;
  outside_coverage: (Band & { visitors?: number; viewer: Viewer | null }) | null;
  outside_events: Counts | null;
  viewer: Viewer | null;
  miss_causes: Record<string, number>;
  // The misses by `failed` while its channel corrupted packets.
  corrupted: number;
  shed: { segments: number; longest: number; ranges: SegmentRanges; also_lost: number };
  bands: Band[];
  has_sinr: boolean;
  profile: string | null;
  profile_is_open: boolean;
  curve?: (Signal & { mean_kbps: number })[];
  headroom?: Headroom;
}

interface TimeBucket extends Counts {
  first_segment: number;
  segments: number;
  groups: [reached: number, present: number][];
  slowest_decode_ms: number;
}

// The slots that some segments would need, each to keep the promises by itself.
interface Need {
  first_segment: number;
  segments: number;
  mean: number;
  most: number;
}

// As in src/core/planner/report/peaks.h.
interface Peaks extends Spectrum {
  min_budget: number | null;
  peak_budget: number | null;
  video_headroom: number | null;
  most_video_headroom: number;
  // For each layer. Empty if no group has SINR.
  // `weakest_db` is the SINR of the weakest seat that keeps it, in each group that has one.
  seats: { share: number; weakest_db: number[] }[];
  // Only if sizes vary, and some group is promised anything.
  needs?: Need[];
}

interface LayerPlan {
  // Only among several. `layer` counts within it, from 1.
  stream?: { name: string; layer: number; renditions: boolean };
  source_packets: number;
  packets: number;
  fec_overhead: number | null;
  copies: number;
  density: number;
  field: number;
  groups: number;
  weight: number;
  globals: number;
  mode: string | null;
  packet_bytes: number;
  kbps: number;
}

// Times are from the segment's start. The kinds of slot are numbered from 0: each layer's, and then
// the idle ones, those of earlier segments and those of later ones.
interface Schedule {
  spread_ms: number;
  deadline_ms: number;
  // Each has a count for each kind.
  parts: { from_ms: number; to_ms: number; slots: number[] }[];
  // The kind of each slot.
  close_up: { from_ms: number; slots: number[] };
}

interface SegmentPlan {
  segment: number;
  budget: number;
  // How many of those slots each packet takes.
  packet_slots: number;
  layers: LayerPlan[];
  schedule: Schedule;
}

interface Quantiles {
  median: number;
  p99: number;
  p999: number;
  max: number;
}

interface Cost {
  phones: number;
  hosts: string[];
  segments: SegmentRanges;
  absent: number;
  degraded: number;
  causes: Record<string, number>;
  unreported: number;
  missed: number;
  groups: { name: string; miss_causes: Record<string, number>; missed: number }[];
  shared_with: number[];
  shared_with_more: boolean;
}

interface ChannelEvent {
  at_s: number;
  for_s: number;
  // Those of the run that it covers.
  segments: number;
  // What it adds for the worst phone, in the worst mode.
  worst_loss: number;
  planned?: true;
  corrupt: number;
  phones_missed: number;
  missed: number;
  usual_missed: number | null;
  missed_segments: SegmentRanges;
  groups: (Counts & { name: string; struck: boolean })[];
}

interface Fault {
  at_s: number;
  node: string;
  what: string;
  for_s: number;
  cost: Cost | null;
  // Of the time in which it could cost anything.
  results_missing: boolean;
}

// As in src/web/report_advice.h.
interface Advice {
  // Null if none is enough.
  budget: number | null;
  // Each is a KEY=VALUE for --set.
  settings: string[];
  // Whether they fix the packets, so as to carry the groups through events.
  through_events?: boolean;
  // Under them: the bitrate outside events, and the most layers that any segment sends.
  mean_kbps?: number;
  layers_sent?: number;
  // That the run breaks by bad luck all the same. Null if it is small.
  risk?: number | null;
  // The groups, and their events, for which no budget is enough. Both are numbered from 0.
  left_out: { group: number; events: number[] }[];
  // Another way, which tells the planner of the events. Its bitrate is over the whole run.
  planned?: { budget: number; settings: string[]; mean_kbps: number; risk: number | null };
}

interface StandIn {
  host: string;
  for: string;
  segments: SegmentRanges;
  outcomes: number;
}

interface RunReport {
  verdict: "kept" | "broken" | "incomplete";
  live: boolean;
  reasons: string[];
  reason_kinds: string[];
  needs_excuses: boolean;
  notes: string[];
  // Such as "2 faults were not tried". Empty if all struck, and while the run lasts.
  untried: string;
  name: string;
  // As text, because JavaScript's numbers have too few digits.
  seed: string;
  promise: number;
  simulated: boolean;
  renditions: boolean;
  player: { key_frame_every: number; hold_s: number };
  phones: number;
  segments: number;
  segments_judged: number;
  segments_cut_short: number;
  segment_ms: number;
  deadline_ms: number;
  delay_ms: number;
  layers: number;
  video_kbps: number;
  trimmed: { bytes_kept: number } | null;
  budget: number;
  // Of that budget.
  carrier: Spectrum | null;
  // Only if a group fell short over the air.
  // Null if the search for it has not ended.
  advice?: Advice | null;
  // Only on the live page, while that search goes on.
  advice_to_come?: boolean;
  // The run's own. Only in the first data of the live page.
  directory?: string;
  // Only while the run lasts.
  silent_hosts?: { name: string; phones: number; since_segment: number }[];
  // Whether the user, and not the planner, chose each layer's packets.
  own_packets: boolean;
  // Whether the planner was told of other channels than the phones had.
  misinformed: boolean;
  hosts: number;
  phones_per_process: number;
  kernel: string;
  mean_kbps: number;
  cpu_seconds: number;
  unreported: number;
  written_off: number;
  absent_share: number;
  // Null if the run has no log.
  restarts: number | null;
  retried: number;
  stood_in: number;
  stand_ins: StandIn[];
  // Both are null for a simulation, and the second for a run that an older release stored.
  head_start_ms: number | null;
  largest_backlog_ms: number | null;
  causes: Record<string, number>;
  not_sent: number;
  absences: Record<string, number>;
  decode_ms: Quantiles | null;
  latency_ms: Quantiles | null;
  feed_delay_ms: Quantiles | null;
  acknowledgement_ms: Quantiles | null;
  groups: GroupResult[];
  worst_phones: JudgedPhone[];
  longest_misses: JudgedPhone[];
  events: Fault[];
  unexplained_cost: Cost | null;
  channel_events: ChannelEvent[];
  // One for each stream that moves. `from` and `to` are groups' names.
  moves?: { from: string; to: string; phones: number; first_segment: number; segments: number }[];
  // Only if there are several.
  streams?: { name: string; audience: number; air_share: number; mean_slots: number }[];
  timeline: TimeBucket[];
  plan: SegmentPlan | null;
  // Null for a run that an older release stored.
  peaks: Peaks | null;
}
