// As much of Chart.js 3 as the pages use. Debian's package has no types of its own.

interface ChartScale {
  getPixelForValue(value: number): number;
}

interface ChartPlugin {
  id: string;
  afterDatasetsDraw(chart: Chart): void;
}

interface ChartConfig {
  type: string;
  data: { labels?: (string | number)[]; datasets: object[] };
  options?: object;
  plugins?: ChartPlugin[];
}

declare class Chart {
  static defaults: any;
  static instances: Record<string, Chart>;
  constructor(canvas: HTMLCanvasElement, config: ChartConfig);
  canvas: HTMLCanvasElement;
  ctx: CanvasRenderingContext2D;
  chartArea: { left: number; right: number; top: number; bottom: number };
  scales: Record<string, ChartScale>;
  destroy(): void;
}
