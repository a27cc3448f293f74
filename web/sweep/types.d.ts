// What `sweep --json` prints. The measured fields are there only after --simulate.

interface SweepGroup {
  name: string;
  worst_success: number;
  predicted: number;
  measured?: number | null;
}

interface SweepRival {
  name: string;
  min_budget: number | null;
  mean_kbps: number;
  worst_success: number;
}

interface SweepPoint {
  values: Record<string, number | string>;
  feasible: boolean;
  budget: number;
  promise: number;
  min_budget: number | null;
  min_budget_at_promise: number | null;
  limiting_group: string;
  mean_kbps: number;
  mean_multiply_adds: number;
  layers: { packets: number }[];
  groups: SweepGroup[];
  compare?: SweepRival[];
  verdict?: string;
  measured_mean_kbps?: number;
  measured_cpu_us?: number;
}

interface SweepFindings {
  name: string;
  keys: string[];
  points: SweepPoint[];
}

type Reading = (point: SweepPoint) => number | null | undefined;

// A quantity to draw: a line for its prediction, and dots for its measurement.
interface Curve {
  name: string;
  line?: Reading;
  dots?: Reading;
}
