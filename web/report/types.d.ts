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

interface Band extends Counts {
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

interface Headroom {
  worst_loss: number;
  loss: number | null;
  fades: number | null;
  longest_fades_tried: number;
}

interface GroupResult extends Counts {
  name: string;
  target_layer: number;
  phones: number;
  predicted: number | null;
  confidence_interval: [number, number] | null;
  worst_seats: Band;
  outside_coverage?: Band;
  bands: Band[];
  curve?: { mean_loss: number; mean_kbps: number }[];
  headroom?: Headroom;
}

interface Stretch extends Counts {
  first_segment: number;
  segments: number;
  groups: [reached: number, present: number][];
  slowest_decode_ms: number;
}

interface LayerPlan {
  source_packets: number;
  packets: number;
  copies: number;
  density: number;
  field: number;
}

interface SegmentPlan {
  segment: number;
  budget: number;
  layers: LayerPlan[];
  // For each part of the segment, its idle slots and then those of each layer.
  schedule: number[][];
}

interface Quantiles {
  median: number;
  p99: number;
  p999: number;
  max: number;
}

interface NodeEvent {
  at_s: number;
  node: string;
  what: string;
  for_s: number;
}

interface RunReport {
  verdict: "kept" | "broken" | "incomplete";
  live: boolean;
  reasons: string[];
  notes: string[];
  name: string;
  seed: number;
  promise: number;
  simulated: boolean;
  phones: number;
  segments: number;
  segments_judged: number;
  segment_ms: number;
  deadline_ms: number;
  layers: number;
  hosts: number;
  phones_per_process: number;
  kernel: string;
  mean_kbps: number;
  cpu_seconds: number;
  unreported: number;
  written_off: number;
  absent_share: number;
  restarts: number;
  causes: Record<string, number>;
  absences: Record<string, number>;
  decode_ms: Quantiles | null;
  feed_delay_ms: Quantiles | null;
  acknowledgement_ms: Quantiles | null;
  groups: GroupResult[];
  worst_phones: JudgedPhone[];
  longest_misses: JudgedPhone[];
  events: NodeEvent[];
  timeline: Stretch[];
  plan: SegmentPlan | null;
}
