// The words that the report cannot do without. Each is explained where it stands, and at the end.
"use strict";

const TERMS = {
  layer: "The video is sent in layers. Layer 1 can be watched alone, and each further layer " +
    "makes the picture better, but only with all those below it.",
  segment: "The video is cut into segments of equal length, numbered from 0. A phone gets each " +
    "one anew, in as many layers as it can.",
  group: "Phones with a similar signal, such as those of one stand.",
  rendition: "The whole video at one quality. A phone plays the best one that it gets.",
  target: "The layer that a group's phones were promised.",
  outcome: "What one phone got of one segment.",
  absent: "The machine that played the phone was down, paused, cut off or gone. Such an outcome " +
    "counts neither for nor against the promise.",
  "stand-in": "A host that plays the phones of another, which is away or slow. It really decodes " +
    "them, by the same deadline, and each phone counts once.",
  replayed: "Absent and doubtful outcomes are decoded after all, off the clock. That shows what " +
    "the radio would have done. It can keep a run from being kept, and never counts as on time.",
  loss: "The share of packets that never reach a phone.",
  SINR: "A seat's mean ratio of the signal to interference and noise, in dB. The higher it is, " +
    "the faster the mode that the seat can receive.",
  fade: "A moment of bad signal, in which a phone loses many packets in a row.",
  slot: "The air time of one packet. On a standard carrier it is a subframe, and a packet may " +
    "span several.",
  budget: "The slots that each segment has. It is what a broadcaster pays for.",
  shed: "A segment that is too large for the budget is sent without its top layers. Every phone " +
    "that was promised one of them misses its target in that segment.",
  plan: "How a segment's slots are shared among its layers. The planner makes it beforehand, " +
    "from the losses that the scenario describes. No phone ever talks back.",
  "repair packet": "A mix of a layer's own packets, which can stand in for one that was lost.",
  "FEC overhead": "The packets that a layer is sent in beyond its source packets, as a share of " +
    "those. At 100%, it takes twice the slots of the video itself.",
  code: "What a layer's repair packets mix. A dense one mixes all source packets, and a sparse " +
    "one a few. An XOR row is the plain sum of a few, and a group's row mixes one group: both " +
    "are quick to decode, and leave only the rest to the dense or global rows.",
  frame: "The air time of one segment's length. A segment begins in its own frame, and may run " +
    "on into later ones.",
  deadline: "How long after its frame a phone may take to decode a segment.",
  "head start": "How much earlier than usual the hosts get each segment's packets. It gives a " +
    "host time for all its phones, and no phone more time to decode.",
  backlog: "How long a host was still playing one segment's phones when the next was due.",
  retried: "Outcomes that were decoded again from scratch, because other work had taken the " +
    "host's core. The decode that counts is still whole and on time.",
  delay: "The most time from a picture's leaving the encoder to the deadline of its segment, " +
    "when it can be played. A segment is first gathered whole, and then sent.",
  mode: "The modulation and coding of a packet. A robust mode carries few bytes in a slot, and a " +
    "fast one carries more but is lost more often.",
  "95% interval": "Where the share would probably lie in a far longer run.",
  "worst seats": "The tenth of a group's phones that lose the most packets.",
  coverage: "A group may leave its worst-placed phones out of the promise.",
  stall: "One or more segments in a row in which a phone has no layer, and so no picture.",
  switch: "A change of layer from one segment to the next.",
  event: "Extra loss for some groups for a while, such as at half-time. The planner is told " +
    "only of one that the scenario calls planned.",
  fault: "A machine of the rehearsal was killed, paused or cut off, on purpose or not. Towers " +
    "send the packets, hosts play the phones, stores hold the plans and collectors the outcomes.",
};

// What this run's video is made of.
/** @type {"layer" | "rendition"} */
let rung = "layer";

/** @param {RunReport} report */
function chooseTerms(report) {
  rung = report.renditions ? "rendition" : "layer";
}

/** @param {string} text About layers, and never the user's own. */
function inRunTerms(text) {
  return rung === "layer" ? text : text.replace(/layer/g, rung).replace(/Layer/g, "Rendition");
}

/**
 * @param {keyof TERMS} word
 * @param {string} text As it stands in its sentence.
 */
function term(word, text = word) {
  const made = element("span.term", text);
  made.tabIndex = 0;
  withTooltip(made, () => [inRunTerms(TERMS[word])]);
  return made;
}

function termsCard() {
  const unused = rung === "layer" ? "rendition" : "layer";
  const terms = Object.entries(TERMS).filter(([word]) => word !== unused);
  return card("Terms", "A word with a dotted line under it shows its meaning when you point at it.",
    element("dl.terms", ...terms.map(([word, meaning]) =>
      element("div", element("dt", word), element("dd", inRunTerms(meaning))))));
}
