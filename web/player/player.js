// The page of `receive --http`. It plays with hls.js, or else with the browser's own player.
"use strict";

/**
 * @param {HTMLVideoElement} video
 * @param {() => void} failed
 * @returns {boolean} False if this browser has no way to play it.
 */
function startPlaying(video, failed) {
  const playlist = "live.m3u8";
  if (typeof Hls === "function" && Hls.isSupported()) {
    // The playlist's times begin with the sound, which lags. hls.js would wait there for pictures.
    const start = { startOnSegmentBoundary: true };
    const hls = new Hls({ enableWorker: false, backBufferLength: 30, ...start });
    hls.on(Hls.Events.ERROR, (_, { fatal }) => {
      if (!fatal) return;
      hls.destroy();
      failed();
    });
    hls.loadSource(playlist);
    hls.attachMedia(video);
    return true;
  }
  if (!video.canPlayType("application/vnd.apple.mpegurl")) return false;
  video.onerror = failed;
  video.src = playlist;
  return true;
}

/** @param {HTMLElement} main */
async function followBroadcast(main) {
  const [video, heading, line] = main.children;
  if (!(video instanceof HTMLVideoElement)) return;
  let isPlaying = false;
  const failed = () => { isPlaying = false; };
  for (;;) {
    try {
      const news = await (await fetch("status")).json();
      document.title = heading.textContent = news.title;
      line.textContent = news.status;
      if (news.can_start && !isPlaying) isPlaying = startPlaying(video, failed);
      if (news.can_start && !isPlaying) {
        line.textContent = `This browser cannot play HLS. Open ${location}live.m3u8 in VLC or mpv.`;
      }
    } catch {
      line.textContent = "The receiver does not answer.";
    }
    await new Promise((resolve) => setTimeout(resolve, 500));
  }
}

document.querySelectorAll("main").forEach(followBroadcast);
