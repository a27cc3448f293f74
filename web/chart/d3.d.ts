// As much of D3 5 as the pages use. Debian's package has no types of its own.

interface NumberScale {
  (value: number): number;
  domain(): number[];
  domain(ends: number[]): NumberScale;
  range(ends: number[]): NumberScale;
  nice(count?: number): NumberScale;
  ticks(count?: number): number[];
  tickFormat(count: number, format: (value: number) => string): (value: number) => string;
  invert(place: number): number;
}

type Pair = [x: number, y: number];

declare namespace d3 {
  function scaleLinear(): NumberScale;
  function scaleLog(): NumberScale;
  function range(start: number, stop: number, step?: number): number[];
  function min(values: number[]): number | undefined;
  function max(values: number[]): number | undefined;
  function sum(values: number[]): number;
  function group<T, K>(items: T[], key: (item: T) => K): Map<K, T[]>;
  function line(): { defined(test: (point: Pair) => boolean): (points: Pair[]) => string | null };
  const symbols: object[];
  function symbol(): { type(kind: object): { size(area: number): () => string } };
  function hcl(hue: number, chroma: number, lightness: number): object;
}
