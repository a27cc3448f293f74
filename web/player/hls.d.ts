// As much of hls.js as the page uses.

declare class Hls {
  static isSupported(): boolean;
  static Events: { ERROR: string };
  constructor(settings: object);
  loadSource(url: string): void;
  attachMedia(video: HTMLMediaElement): void;
  on(event: string, listener: (event: string, details: { fatal: boolean }) => void): void;
  destroy(): void;
}
