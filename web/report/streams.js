// What each of several streams took of the air, over the whole run.
"use strict";

/** @param {RunReport} report */
function streamsCard({ streams, live }) {
  if (!streams) return "";
  return card("What each stream cost",
    [`Over all segments${live ? " so far" : ""}, with their `,
      term("repair packet", "repair packets"), ". ", code("layercast plan"), " also gives the ",
      term("budget"), " that each would need by itself."],
    table(["Stream", "Of the phones", "Of the air", "Mean slots a segment"],
      streams.map(({ name, audience, air_share: air, mean_slots: slots }) =>
        [named(name), roundedPercent(audience), roundedPercent(air), commas(slots)])));
}
