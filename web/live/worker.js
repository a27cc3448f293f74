// A service worker. When `run` has exited, a refresh shows the page that report/live.js kept.
"use strict";

/** @param {Request} request */
async function pageFor(request) {
  try {
    const response = await fetch(request);
    if (response.headers.get("Server") !== "layercast") {
      // Another program has this port now.
      await caches.delete("layercast");
      await worker.registration.unregister();
    }
    return response;
  } catch (error) {
    return (await caches.match("/", { cacheName: "layercast" })) ?? Response.error();
  }
}

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
worker.addEventListener("fetch", (event) => {
  if (event.request.mode === "navigate") event.respondWith(pageFor(event.request));
});
