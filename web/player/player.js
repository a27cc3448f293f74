// The page of `receive --http`. It plays with hls.js, or else with the browser's own player.
"use strict";

/**
 * @param {HTMLVideoElement} video
 * @param {() => void} failed
 * @returns {(() => void) | null} What ends it, or null if this browser has no way to play it.
 */
function startPlaying(video, failed) {
  const playlist = "live.m3u8";
  if (typeof Hls === "function" && Hls.isSupported()) {
    // The playlist's times begin with the sound, which lags. hls.js would wait there for pictures.
    const start = { startOnSegmentBoundary: true };
    const hls = new Hls({ enableWorker: false, backBufferLength: 30, ...start });
    hls.on(Hls.Events.ERROR, (_, { fatal }) => {
      if (fatal) failed();
    });
    hls.loadSource(playlist);
    hls.attachMedia(video);
    return () => hls.destroy();
  }
  if (!video.canPlayType("application/vnd.apple.mpegurl")) return null;
  video.onerror = failed;
  video.src = playlist;
  return () => { video.onerror = null; };
}

/**
 * A player can stand still with no error, as after other tracks or a restart of the receiver.
 * @param {HTMLVideoElement} video
 * @returns {(newest: number) => boolean} True each time that five entries have come in vain.
 */
function watchForStandstill(video) {
  let shown = 0, lastNewest = 0, entries = 0;
  return (newest) => {
    // A hidden page decodes no pictures.
    const { totalVideoFrames } = video.getVideoPlaybackQuality();
    const now = document.hidden ? video.currentTime : totalVideoFrames;
    if (newest !== lastNewest) entries += 1;
    const isStuck = entries >= 5 && now === shown;
    if (isStuck || now !== shown || (video.paused && video.readyState > 0)) entries = 0;
    [shown, lastNewest] = [now, newest];
    return isStuck;
  };
}

/** @param {HTMLVideoElement} video */
function lagOf({ seekable, currentTime }) {
  if (seekable.length === 0) return "";
  const seconds = seekable.end(seekable.length - 1) - currentTime;
  if (!Number.isFinite(seconds)) return "";
  return `. This picture is ${seconds.toFixed(0)} s further behind.`;
}

/** @param {HTMLElement} main */
async function followBroadcast(main) {
  const [video, heading, line] = main.children;
  if (!(video instanceof HTMLVideoElement)) return;
  /** @type {(() => void) | null} */
  let stop = null;
  const failed = () => {
    stop?.();
    stop = null;
  };
  const standsStill = watchForStandstill(video);
  for (;;) {
    try {
      const news = await (await fetch("status")).json();
      document.title = heading.textContent = news.title;
      line.textContent = news.status + (stop ? lagOf(video) : "");
      if (standsStill(news.newest)) failed();
      if (news.can_start && !stop) stop = startPlaying(video, failed);
      if (news.can_start && !stop) {
        line.textContent = `This browser cannot play HLS. Open ${location}live.m3u8 in VLC or mpv.`;
      }
    } catch {
      line.textContent = "The receiver does not answer.";
    }
    await new Promise((resolve) => setTimeout(resolve, 500));
  }
}

document.querySelectorAll("main").forEach(followBroadcast);
