// What `sweep --json` prints. The measured fields are there only after --simulate.

// Every number in these can be plotted, whatever its name.
type SweepFields = Record<string, unknown>;

interface SweepPoint extends SweepFields {
  values: Record<string, number | string>;
  feasible: boolean;
  budget: number;
  promise: number;
  min_budget: number | null;
  limiting_group: string | null;
  mean_kbps: number;
  video_kbps: number;
  bytes_kept?: number;
  layers: (SweepFields & { packets: number; stream?: string })[];
  groups: SweepFields[];
  compare?: SweepFields[];
  verdict?: string;
  measured_mean_kbps?: number;
}

interface SweepFindings {
  name: string;
  keys: string[];
  options: string[];
  notes: string[];
  // What the planner was not told, as a sentence. Null if it knew all that the phones meet.
  belief: string | null;
  // The scenario's events, which no prediction counts.
  events_left_out: number;
  points: SweepPoint[];
}

// Something that can be plotted.
interface Quantity {
  title: string;
  unit: string;
  about?: string;
  // The list of a point that has it for each entry. Without one, the point itself has it.
  list?: "groups" | "layers" | "compare";
  // The names of its fields.
  predicted?: string;
  measured?: string;
  // A setting to draw across the plot.
  limit?: "budget" | "promise";
  // Whether it has a plot of its own, and is not only a choice.
  featured?: boolean;
  // Whether its scale is logarithmic at first. A share's always is.
  log?: boolean;
}

// What the reader has chosen.
interface SweepView {
  // The first plot, and its scale.
  plot: Quantity;
  log: boolean;
  // The series that are left out of all plots, by their names, entries or settings.
  hidden: Set<string>;
  // The key along the level axis.
  against: string;
  // Those of the other keys that are held at one value.
  held: Map<string, string>;
}
